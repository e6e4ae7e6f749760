# A client whose clock is wrong fails every deferred transaction that has a savepoint

Status: open

Found by an independent tester (a model), from [a lead](../leads/clients-and-connectors.md). Nothing is lost.

**Promise** "No single wrong clock ... leaves a tenant refusing keys" (docs/guarantees.md). The clients correct a clock whose stamp is refused (docs/go-client.md).

**Steps** With `@libsql/client` over `retryingFetch`, and a clock that is two days ahead, run `transaction("deferred")`, `SAVEPOINT`, an `INSERT`, `RELEASE` and `commit()`. That is an ORM's nested transaction.

The `RELEASE` gets `OUTCOME_UNKNOWN`, and the transaction is lost. So is every later one, until the process sends a write of another kind. Every run.
By reading, the Go client and the proxy do the same, and so does a clock that is over 10 minutes behind, once the tenant has forgotten any key.

**Control** With a right clock they commit.

**Cause** In such a transaction the `RELEASE` is the first request whose stamp is looked at (`mayHaveReceipt`). `hrana.Abort` turns its `KEY_EXPIRED` into a 200 with no `Paddock-Stamp`,
and the clients correct their clocks only on the 504.

**A right result** That answer carries `Paddock-Stamp`, and the clients learn from it. Better, a stamp is refused at `BEGIN`, or not at all for a `RELEASE` that can't commit.
