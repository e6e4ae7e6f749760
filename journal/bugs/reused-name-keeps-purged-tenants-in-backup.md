# A reused name keeps purged tenants in the backup for good

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). A deleted tenant's tag with no end expired, and a new tenant took the name. Every prune then spared the copy, and the purged tenants that were set aside with it. No release had this.

**Cause.** The cluster passed over ended records when it told the backup of a name's tenants, so the earlier one seemed lost.

**Fix.** It reports those as `ended`.

**Test.** `TestAReusedNameKeepsNoEndedTagInTheBackup`.
