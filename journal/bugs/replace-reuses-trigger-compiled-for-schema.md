# A limited token's OR REPLACE overwrote a protected row through a trigger that the schema also fires with REPLACE

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model), before the release. 0.6.0 has it too.

**How it showed** A token with rights only on `orders` overwrote a row of an append-only ledger. Another trigger, which never fired, said `REPLACE` on the way to the same ledger.

**Cause** SQLite compiles a trigger once for each statement and policy. The sender's `REPLACE` got the program that was made for the schema's own, which has none of [the checks](replace-gets-round-triggers-of-no-schema-token.md).

**Fix** The sender's `REPLACE` counts as another policy, so each has its program. Such a statement compiles that trigger twice.

**Test** `TestASendersReplaceIsToldFromTheSchemasInOneTrigger`.
