# One head that named another storage stopped listings, backups and the adding of checksums

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it.

**Symptom.** One bit flipped in the storage's id, in a head of release 0.6.0. `tenant list` and every backup then failed, and the heads beside it never got their checksums.

**Cause.** Such a head was taken for proof that the whole bucket was another cluster's.

**The fix.** The bucket's own identity decides that. If it is right, only that head is unreadable.

**The test** is `TestOnARealServer`, in its part for a head that names another storage.
