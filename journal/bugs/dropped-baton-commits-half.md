# Half a transaction commits if the client drops its baton and carries on

Status: fixed
Area: transactions
Severity: loss

Developers (models) saw it while trying stock clients. `@tursodatabase/serverless` drops its baton after its own timeout or a broken connection, and the `libsql` npm
package sends a statement that was prepared outside the transaction on another stream. The statements that follow commit one by one.

At first we held that the server can't fix it. Take two histories that are the same up to a request with no baton and one INSERT. In the first, a client has dropped its
transaction's baton and sends that transaction's next statement. In the second, that client has died, or has rolled back, and another with the same token sends an INSERT of its own.
The server gets the same bytes in both, and must commit in the second. So it commits in the first. A second developer (a model) checked this, and looked for anything else that tells the two apart:

| The server could | But |
|---|---|
| Go by the TCP connection or the address | The baton is often dropped because the connection broke. Pools, proxies and load balancers mix clients on one connection |
| Go by the token | An application's clients share one |
| Refuse writes with no baton while the tenant has a silent transaction, or for a time after it lost one | That refuses every correct client meanwhile, and the statement may come later than any such time. The `libsql` package closes its stream first, which is just what a correct client does to roll back |
| Demand a header that names the client | Stock clients send none, and they are the ones at fault |
| Give a transaction a `base_url` of its own, which `@tursodatabase/serverless` keeps when it drops the baton | A worker behind a load balancer doesn't know its clients' URL. And that client then reports `inTransaction` as false, so a correct application's next write, meant to commit alone, would be refused |

So even a name for the client wouldn't do: the application that has noticed the error and the one that hasn't send the same bytes through the same client.

**That was wrong about `base_url`.** Refusing a client's next write until `ROLLBACK` is PostgreSQL's rule, and a refusal loses nothing. [Each transaction now has a URL](../transaction-urls.md).
The other objection was wrong too. The server can usually work that client's URL out, and otherwise refuses its `BEGIN`.
`clients/js/test/dropped.test.ts` shows the fix with the real client, at a worker, through the proxy and behind nginx.

**The `libsql` half is fixed.** That package doesn't close its stream as a correct client does: it sends a statement and the close together, with the transaction left open.
[Both now fail](../closing-streams.md), so it keeps its baton, and the transaction is lost whole. `TestAStatementThatClosesItsTransactionsStreamLosesTheTransaction` in `internal/worker/engine` shows it.
