# Open transactions passed the Go client's `MaxConns`

Status: fixed
Area: clients
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** With `MaxConns: 4`, begin 100 read-only transactions, and then query in all of them at once, through a load balancer that takes 20 ms. It sees
about 50 connections. With 0.2.0's client, or with no transactions, it sees 4.

**Cause.** [Open transactions had connections with no bound](transact-starves-itself.md), on purpose. But 0.2.0 promised at most `MaxConns` to each worker, and
the changelog had no step for a program that counted on that.

**Fix.** Only the transaction that has the write turn is waited for, and it waits for no other. The writer now puts a sign into the baton of every other. All requests share the `MaxConns` connections,
and a sixteenth of them are kept for batons without that sign. An extra connection after a wait was rejected: slow queries would still have passed the bound, and each statement of the holder would have had that wait.

**Cost.** Other requests have fifteen sixteenths of the connections, and a transaction without the turn queues with them. `MaxConns` 1 allows two. A baton has a byte more.

**Tests.** `TestOpenTransactionsKeepToMaxConns`, `TestTheTransactionWithTheTurnNeverWaitsBehindThoseThatWantIt`, `TestABatonSaysWhetherItsTransactionHasTheTurn`.
