# With a cursor open, the Go client's transactions starve each other again

Status: fixed
Area: clients
Severity: outage

Found by an independent tester (a model), who was trying to break [the fix for a cursor that took the last connection](cursor-takes-last-connection.md).

**Promise** A sixteenth of `MaxConns`, "and at least one, are kept for transactions that have a write turn, since the others may be waiting for those".

**Steps** With `MaxConns: 3`, keep a `Cursor` open, and call `Transact` on that tenant from three goroutines. There is no fault. The transaction with the turn gets no connection for its next statement, since a waiting `BEGIN` has the last.
It is rolled back after 5 s of silence, and so is the next. All of the tenant's other writers wait meanwhile. It takes as many cursors as the reserve, and enough writers to fill the rest:

| `MaxConns` | Cursors | Goroutines | Way | Committed in 25 s | The client before 690a1af |
|---|---|---|---|---|---|
| 3 | 1 | 3 | To the writer | 10 and 12 of 30 | All in 0.2 s |
| 16 | 1 | 20, with 40 KB a statement | To the writer | All 200, in 22 s | All in 1.5 s |
| 16 | 1 | 20 | Through the proxy | 19 of 200 | All in 1 s |
| 256, the default | 16 | 260 | Through the proxy | 637 of 2,600 | All in 13 s |

A shared connection hides it, so small statements straight to the writer pass once four are under way.

**Control** With the cursor closed first, all commit at once.

**Cause** `post` in internal/clients/delivery/send.go gives up a cursor's place in `awaitConn` when its headers come, but the cursor keeps its connection. So waiting requests may take all that are left.

**A right result** Requests that may wait for the turn leave a connection for its holder, whatever cursors are open.

**Fix** An answer that streams keeps its request's place until it is closed, unless that is the last, which its reader may need for another call. If cursors have thus taken the reserve,
a transaction with the turn gets a connection beyond `MaxConns`. That is the cost.

**Test** `TestOpenCursorsLeaveAConnectionToTheTransactionWithTheTurn`.
