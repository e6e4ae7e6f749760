# A creation that died hid the name's deleted tenant from the listing for six hours

Status: fixed
Area: tenants
Severity: minor

**Found** by reading, and repeated on storage in memory by an independent tester (a model). A tenant is deleted, and its name is created again before the janitor has come.
If that creation dies or fails just after its first publish, the listing of deleted tenants lacks the old one for six hours. Its data stays, and an undelete by name finds it.

**Cause** The listing shows records, which the janitor or the name's next creation makes from the tombstone. A creation first puts the janitor off by six hours, to guard its upload, and only then makes the record.

**Fix** A tombstone that may lack its record puts the janitor off by only 8 s, which is all the time that a creation without an upload has. One that uploads publishes the six hours once the record is made.
That costs one more publish, and only when a file goes to a name that was deleted seconds ago.

**Other ways** Making the record before the claim, as an undelete does, takes a second lease and a scan, and that lease can fence a rival creation. Leaving the tombstone due would let the janitor fence the creation.

**Tests** `TestACreationThatDiesDoesNotHideTheNamesDeletedTenant` and `TestTheJanitorLeavesAnUploadToADeletedNameAlone` in `provision`.
