# A transaction that was called rolled back goes on with its old baton

Status: fixed
Area: transactions
Severity: loss

**Found** as a lead by an independent tester (a model), in recorded histories. A developer (a model) reproduced it.

**The promise** docs/applications/sql.md says that a transaction is rolled back when one of its requests is refused, and that every later statement fails.

**How it shows** A request in a transaction is refused, and gets `STREAM_EXPIRED`: "the transaction was rolled back". The client goes on with the baton that it had sent, and not the one in that answer.
The transaction is still open, and commits. No fault is needed: a wrong token does it, and so does an attempt in doubt at a paused writer.

| After `STREAM_EXPIRED`, the client | The table has |
|---|---|
| Sends `COMMIT` with the answer's baton | Nothing, as promised |
| Sends `ROLLBACK` with the answer's baton, which reaches the writer, and then resends the old request | Nothing, as promised |
| Resends the refused INSERT, with or without a key, and commits | The whole transaction, once. Both requests report success |
| Resends a refused `COMMIT` that has no key | The whole transaction, once. With a key, the refusal keeps its status and claims no rollback |
| Leaves out the INSERT that its token had refused, and sends `COMMIT` with the old baton | The transaction without that INSERT |

So it takes a client that ignores the baton of an answer which it has received, against Hrana's rule, or a `COMMIT` that is sent twice with no key.

**Cause** The worker or proxy that refuses answers in the writer's place (`hrana.Abort`). The rollback is only a mark on the new baton, and happens when that reaches the writer, or when the transaction has been silent for too long.

**At first it wasn't fixed** These were weighed, and none was built.

| Option | Why not |
|---|---|
| Tell the writer before answering | It may be out of reach, which is often why the request was refused. Under overload each refusal would add a call, and a request with no valid token would reach the writer |
| Give the refusal its own status when the writer can't be told | One stock client then drops its baton, and commits the rest one by one |
| Have the worker that refused remember the baton | The resend may go to another. And docs/reference/api.md lets a client resend the same body after `KEY_EXPIRED`, with a new key and stamp |

**Fix** The first option was right, with the claim left out where the writer can't be told: see [who says "rolled back"](../transaction-urls.md#who-says-rolled-back). The call that it adds under overload
is one for each open transaction, and frees the write turn. `TestOnlyTheWriterSaysThatATransactionWasRolledBack` in `e2e` shows it, at workers, through the proxy and with a paused writer.
