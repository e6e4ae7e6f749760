# Finishing an upgrade ends open transactions

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

In a tenant with an index on an expression, a transaction that had only sent `BEGIN` got `STREAM_EXPIRED`.

**Cause** The new level made the content stale, and refusing stale content ends the stream.

**Fix** A stream that has kept its connection since before the level rose goes on [without the unchecked indexes](unchecked-index-answers-during-mend.md), or first waits for the mend if it may need one.

**Test** `TestATransactionFromBeforeTheFourthLevelCommitsAndIsRepaired`.
