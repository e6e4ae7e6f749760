# At a worker that missed a rotation, neither admin token could accept the loss of stores

Status: fixed
Area: access
Severity: outage

**Found by** an independent tester (a model), in a check of [the endings of tokens](../endings.md).

**How it showed.** Each token got 401, and a message that named the other.

**Cause.** Our own fix. The token was checked by the record with its endings, and the call then checked it by the bare record.

**Fix.** Both apply the endings.

**Test.** `TestAWorkerThatMissedARevocationHearsOfItFromOneNodeOfAnyRole`.
