# The drain of a worker that was down got 409, and applied

Status: fixed
Area: operations
Severity: wrong

**Found by** a reviewer of the causes (a model).

**How it showed.** The worker came back drained. By reading, `accept-loss` could get 409 after it had applied too.

**Cause.** Both calls refused after they had changed something.

**Fix.** A drain of a worker that is down is refused before anything is stored, so such a worker can no longer be drained in advance. Success was rejected,
since a script would take it for leave to stop the next node. A drain whose worker goes down later, or that is called off, gets 504. So does an `accept-loss`
that doesn't finish.

**Test.** `TestARefusedDrainIsNotStored` and `TestAnAcceptedLossThatDoesNotFinishIsInDoubt` in `e2e`.
