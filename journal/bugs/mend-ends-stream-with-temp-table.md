# A mend ended a stream that had a temporary table

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** Outside a transaction, its insert got `SQLITE_BUSY`, and its tables were gone. No release has this.

**Cause.** [SQL goes on during a mend](unchecked-index-answers-during-mend.md), and a write that needs an unchecked index breaks its connection.

**Fix.** Outside a transaction, such a stream waits for the whole mend if a unique or a full-text index is in doubt.

**Test.** `TestAStreamWithATemporaryTableWaitsForARepairAndOutlastsIt`.
