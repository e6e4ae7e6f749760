# Once a half restored name has been purged, it ends every run of `restore-cluster`

Status: fixed
Area: backups
Severity: outage

Found by an independent tester (a model), trying the [fix for a purge after an interrupted restore](purge-leaves-interrupted-restore.md). Nothing is lost.

**Promise** An interrupted restore can be run again, and one name's trouble stops no other (docs/operating/backups.md).

**Steps** On stores, interrupt a restore among a tenant's files. Purge that name, which the command advises after an import that was cut off. A minute later, run it again.

After a minute of retries it fails: "OUTCOME_UNKNOWN: a file of that name was deleted, and names are never used again". Two runs of two.
By the code, that error ends the whole run, a failed import of the name does the same, and it lasts until the stores forget the deletions, in 60 to 80 minutes.

**Control** Without the purge, the second run finishes.

**Cause** The restore stores files under their old names, and the sweep has left marks for those (internal/store/files.go).
Not shown: the stores forget their marks at different times. If the first has and its peers haven't, `keep` confirms a copy that it doesn't store, and the deletion may spread again.

**A right result** A name whose files were swept is named and left out, or its files can be stored safely.

**Fix** [A swept name is refused](failed-import-erases-restored-tenant.md) by itself, before any file is sent, and the others are restored. So no deleted file's name is used again, however the stores forget. The finder's case wants exit code 0, which now takes `--without acme`.

**Test** `TestWhoeverTakesANameFencesItsRestore`, which fails if a swept name counts as free.

**Checked** by an independent checker (a model). The case asked for more than its own right result, which allows a name to be left out. On real processes the name is refused, its neighbour is restored, and `backup restore` brings back all its rows.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestNothingIsLostOrRevivedWhateverHappensDuringARestore`, with `TestARestoreNeverBringsBackATenantThatWasPurgedMeanwhile`.
