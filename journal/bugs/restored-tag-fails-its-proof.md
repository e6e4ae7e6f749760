# A tag from a backup that was made before its sealing never matches its proof

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model). `tag verify` rejected the export from such a backup, and from a cluster that was restored from it.

**Cause.** An export adds rows to the list of migrations. It dated them by the clock, and chose them by the group's migrations of that moment.

**Fix.** A tag's export goes by the migrations as they were when the tag was made, and gives its rows a fixed date. Sealed tags keep their bytes. An idle tenant's next tag is exported afresh if the migrations have changed, and once after the upgrade.
The bytes can still differ if an operator casts doubt on the tenant's past between the backup and the sealing, or changes a migration that was already amended. [The design](../tag-names.md#a-tags-bytes) says why.

`TestAPendingTagsExportMeetsItsLaterProof` and `TestATagsListIgnoresTheClockAndWhatBecameOfThePlanLater` show it.
