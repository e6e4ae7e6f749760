# A continuous backup skipped a deleted tenant's last commits, if the tenant had gone back

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** While a follower was paused, a loss was accepted, and a tenant made a few commits and was deleted. The follower set aside only the history that had been given up, and reported no failure.

**Cause.** For the records that it had taken after a tenant's stored head, the follower went by txids alone, and those are used again after a loss. An earlier fix had covered only `backup run`.

**Fix.** Beyond its stored head, a copy counts as having the deleted tenant's commits only if both end at the same txid with the same checksum. Otherwise the deleted tenant is copied.

That first set aside two copies of a tenant with a namesake, since the record of a deleted tenant dropped the checksum of its log. The record now keeps it. One that 0.4.0 wrote may cost a second copy.

**Test.** `TestACopyDoesNotCoverAShorterHistoryThatWentAnotherWay`.
