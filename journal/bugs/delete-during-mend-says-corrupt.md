# A DELETE during a mend got SQLITE_CORRUPT

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A tenant had an index whose order had changed, and its check took over 2 s. No release has this.

**Cause.** [SQL goes on during a mend](unchecked-index-answers-during-mend.md), and the statement missed the entry that it was to delete. Likewise a query could fail on a row that its partial index would have left out.

**Fix.** A statement that fails in either way while it runs on stale content counts as needing an unchecked index. So a real error of that kind shows only after the mend.

**Test.** `TestWhatARepairWouldSpoilOrFailWaitsForIt`.
