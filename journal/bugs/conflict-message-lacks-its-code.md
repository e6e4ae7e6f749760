# The manual's `retrying` misses conflicts with `@tursodatabase/serverless`

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model), by reading. A developer (a model) then showed it in a test of the engine.

**How it showed.** That client shows only the message of an error, and `retrying` looks for `SQLITE_BUSY` in it.

**Cause.** The two messages for a conflict didn't repeat their code, as Paddock's other errors do.

**Fix.** They begin with it.

**Test.** `TestConcurrentTransactionConflicts`.
