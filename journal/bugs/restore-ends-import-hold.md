# A restore or a fork of the past let an unknown import take writes

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** An import that refused writes took one of 700 cents after a restore to txid 0, and its release made that 70,000.

**Cause.** A tenant had one hold, and the restore replaced `imported` with `restored`.

**Fix.** That nobody has vouched for the content is now part of the content's standing, with the count, and so comes back with it. See [the count of migrations](../levels.md).

**Tests.** `TestWhatATenantDoesNext`, "restored to before a release".
