# A keyed transaction that begins with `SAVEPOINT` gets 400

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), who saw it once. A developer (a model) then showed it in a test of the engine.

**How it showed.** A body with `keyed_transaction` of `SAVEPOINT a`, a write and `RELEASE a` was refused for leaving a transaction open. 0.2.0 ran it.

**Cause.** The plan never took a `RELEASE` to end a transaction.

**Fix.** It knows the name of the savepoint that began one. A body that releases only an inner savepoint of such a transaction is still refused: begin that with `BEGIN`.

**Test.** `TestAKeyedTransactionCanBeASavepoint`.
