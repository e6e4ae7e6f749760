# A BEGIN on a stream that is then closed does nothing, with no error

Status: fixed
Area: clients
Severity: loss

Earlier work on [streams](../closing-streams.md) and [WebSockets](../websocket.md#what-cant-be-told-apart) found it. A pool of `libsql-client-go` closes the stream of `db.Exec("BEGIN")`, so later statements commit one by one.
A program that manages its own WebSocket streams can do the same. Both also lose temporary tables and most PRAGMAs so.
Paddock's own driver rolls back a script that leaves a transaction open on a pool, also with no error. `database/sql` tells it only afterwards whether the connection was a pool's or a `sql.Conn`.

**Why it stayed open** A second developer (a model) checked the argument. The `BEGIN` is the request that `db.Begin` sends, and the next statement is that of any client outside a transaction. The close comes apart from both, and may come last.
To refuse the tenant's writes after such a close would be too late, and would let one abandoned transaction stop every client. A lone `foreign_keys=OFF` or `legacy_alter_table=ON` is [noted or refused](../keys-off.md).

**Fix** That argument missed that a connection of `libsql-client-go` sends back the highest `replication_index` that it has been given, even after its pool has dropped the baton.
[Paddock marks a connection by that](../pragmas.md#a-pools-lone-begin), and fails its next call. Our own driver fails the call that leaves a transaction open. `TestAPoolsLoneBeginCausesAnError` shows both.
What remains is [a limit of WebSocket's streams](closed-websocket-stream-rolls-back.md).
