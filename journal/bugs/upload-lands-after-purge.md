# An upload that landed over half a minute after a purge stayed in the bucket

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), with a mock S3 that stored one PUT 45 s late.

**Cause** The fence is checked before a PUT, and the janitor looked only once more, after 30 s.

**Fix** A purge now leaves a record of its own, ended from the start, which a new tenant of the name doesn't touch. The janitor visits it every 30 s, and then after half its age, for a day. That costs a head for each purge, and about twenty visits. An upload that lands over a day late stays.

**Test** `TestAnUploadThatLandsAfterAPurgeIsErased`.

**Review** An independent tester (a model) finds `TestAForkOutlivesItsSource` as strict as before. The extra round is the purge's new record, the counts are still exact, and the checks of files and content are unchanged.
