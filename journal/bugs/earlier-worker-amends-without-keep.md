# During the upgrade, `amend` without `--keep` passed for `--keep`

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), with the program of 0.5.0.

**How it showed.** The new command promises to refuse an amendment if tenants have taken the migration, and to hold any that turn up later. If its call reached a worker of 0.5.0, the amendment was stored, and those tenants went on with what the earlier SQL had done.

**Cause.** Without `--keep`, the call was the same as that release's, for which it means what `--keep` does now.

**Fix.** The command always sends the field `keep`, which such a worker refuses. It then says to use an upgraded worker.

**What stays.** An older command, or an HTTP call without the field, gets from a worker of 0.5.0 what that release documents. No code of this release takes part, and the stored plan is the same as after `--keep`. The upgrade's steps say to amend nothing until every worker is upgraded.

**Tests.** `TestTheCommandLetsNoEarlierWorkerAmend`. A test beside the real 0.5.0 went with level 3.
