# A writer's fast clock locked out all of a tenant's users

Status: fixed
Area: access
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** After one revocation at a writer that was a day ahead, every new token from the identity provider got 401. Setting the clock right and revoking again didn't help.

**Cause.** As for [the slow clock](slow-clock-defeats-revocation.md). And epochs only rose.

**Fix.** The epoch goes by the cluster's time. One that is over a minute ahead can still come from an earlier release, or from two clocks with no third to decide. Revoking all of the tenant's tokens now replaces it with the right one.

**Test.** `TestAWritersWrongClockMovesNoCutoff` and `TestRevokingAllTokensUndoesAFastClocksEpochAndRevivesNone`.
