# A script in a Go `Tx` runs on past its own `COMMIT`

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. With `INSERT; COMMIT; BEGIN; INSERT` and a move, `Transact` stored the first row twice. A lead added that `Tx.Commit` with a used key got `KEY_REUSED`, and kept the write turn.

**Cause.** The client judged by the baton after a whole request, which hides an end inside it. The receipt of a `Commit` was bound to its baton, which differs in every run.

**Fix.** A `Tx` refuses such a script before it sends any of it. A `Transact` with a key refuses a `COMMIT` statement, which would lack the key. `Commit` sends nothing once a statement has ended the transaction. With a key, it binds that to the whole transaction, and then closes its stream, which costs a round trip.

**Test.** `TestOurClientsRunAllThatTheyAreGivenOrFail`.
