# During a mend, a statement's own error became a wait

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A call of `json` on bad text got `SQLITE_BUSY`, and a spare `ROLLBACK` waited. No release has this.

**Cause.** [A fix](delete-during-mend-says-corrupt.md) blamed every such error on the unchecked indexes.

**Fix.** It does so only if the statement was planned without one.

**Test.** `TestWhatARepairWouldSpoilOrFailWaitsForIt`.
