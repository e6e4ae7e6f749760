# A BEGIN that came with a close succeeded, and a later ROLLBACK undid nothing

Status: fixed
Area: transactions
Severity: loss

**Found** by an independent reviewer (a model). With `@libsql/client`, `execute("BEGIN")` succeeded, and the next INSERT stayed despite `ROLLBACK`. `executeMultiple("BEGIN; INSERT …")` succeeded and stored nothing.

**Cause** The client closes its stream in the same request, which rolled the transaction back with no error.

**Fix** [Such a request fails](../closing-streams.md) from its `BEGIN` on.

**Test** `TestARequestThatClosesItsStreamCannotBeginATransaction` in `internal/worker/engine`.
