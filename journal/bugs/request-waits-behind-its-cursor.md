# A request waits without end behind its stream's cursor

Status: fixed
Area: transactions
Severity: outage

**Found by** an independent tester (a model), by reading. A developer (a model) then showed it in a test of the engine.

**How it showed.** A client takes the baton from the head of a long cursor in a transaction, and sends a request before it has read the rest. That had no answer for as long as the cursor lasted.

**Cause.** `lockStream` had no deadline.

**Fix.** Behind a cursor that has begun to leave, the request is refused at its deadline. Behind any other it still waits: a refusal says that the transaction was rolled back, and the request before it may be a `COMMIT`.

**Test.** `TestARequestBehindItsStreamsCursorIsAnsweredInTime`.
