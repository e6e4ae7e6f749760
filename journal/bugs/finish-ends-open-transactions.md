# Finishing an upgrade ends open transactions

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

In a tenant with an index on an expression, a transaction that had only sent `BEGIN` got `STREAM_EXPIRED`.

**Cause** The new level made the content stale, and refusing stale content ends the stream.

**Fix** A stream that has kept its connection since before the level rose goes on as in 0.4.0. Its commits keep the old stamp, so the next other request mends the tenant.

**Test** `TestATransactionThatHasOnlyBegunOutlastsTheLevel`.
