# A keyed transaction's COMMIT is answered "ok" but never runs, if its BEGIN's request released a savepoint

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "With `keyed_transaction`, a later BEGIN with the key gets the COMMIT's answer." "All that a 200 reflects is durable."

**How it showed.** Both bodies begin with `{"keyed_transaction":true,` and have one key, as docs/reference/api.md says. The first has `BEGIN IMMEDIATE`, `SAVEPOINT a`, an INSERT and `RELEASE a`. The second has `COMMIT` and `close`, and gets a 200 in which every result is `ok`. That is the first request's answer again. The transaction stays open, is rolled back later, and the row never appears. The key is used up too.

A write before the `BEGIN`, such as `CREATE TABLE IF NOT EXISTS`, does the same. Both cases, in 3 runs of 3. The Go client sends `BEGIN` alone, so it is safe.

**Cause.** internal/worker/engine/basis.go leaves a receipt for the first request, though its transaction is still open. internal/base/receipt/key.go gives all such bodies one hash, so the COMMIT finds that receipt.

**Of the same kind.** A keyed `BEGIN` whose batch fails and rolls back also leaves a receipt.

**Fix.** A keyed transaction has no receipt while it is open. A RELEASE inside a BEGIN and a run that rolls back leave none. A body that would both commit and leave a transaction open gets 400, and one whose COMMIT fails loses its transaction. We thought of giving the early receipt another hash, so that the COMMIT would be refused, but that uses up the key. A receipt that 0.2.0 left in this way lasts until its key expires.

**Test.** `TestAKeyedTransactionHasNoReceiptBeforeItsCommit`.
