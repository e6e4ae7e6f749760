# A read that opens a transaction doesn't ignore its key, and gets an old answer under a new txid

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A read ignores its key." "A request sees every write acknowledged before it was sent."

**How it showed.** A request with a key sends `BEGIN TRANSACTION READONLY` and `SELECT count(*)`, and leaves the transaction open. An INSERT is acknowledged at txid 2. The same read is sent with the same key, on a new stream. It counts 0 rows, with `Paddock-Txid: 2`. 3 runs of 3. Without the key it counts 1.

This lasts while the first stream is silent, for up to 60 s.

**Cause.** internal/worker/engine/serve.go repeats the answer of any request that left a transaction open, even one that can never write and holds no turn. resume.go labels it with the latest txid.

**Fix.** Only a request that can write finds a stream by the key that opened it. A read that is resent leaves its first stream behind, for up to 60 s.

**Test.** `TestAReadThatOpensATransactionIgnoresItsKey`.
