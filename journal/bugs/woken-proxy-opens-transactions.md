# A proxy that wakes from a pause opens transactions for clients that have left

Status: fixed
Area: clients
Severity: outage

Found by an independent tester (a model), from a lead. Nothing is lost.

**Promise** Once the client of a request with a key "has closed even its own half of the connection, it isn't forwarded and opens no transaction" (docs/reference/api.md).

**Steps** Pause a proxy. Send it four `BEGIN IMMEDIATE` with keys, and close their connections, as `retryingFetch` does when it leaves for another proxy. Let it go on 2 s later.

The tenant's next write, straight to the writer, waits 4.7 s for a transaction that nobody has. Every run.

**Control** With a paused worker in the proxy's place, the write doesn't wait.

**Cause** `serveSQL` (internal/clients/proxy/sql.go) doesn't ask whether the client is still there, as a worker does through `httpconn.Client`.

**Fix** The proxy asks the same before it sends a request that has its client's key, and refuses it with `UNAVAILABLE` if the client has left.

**Cost** A system call for each such request.

**Test** `TestAKeyedRequestWhoseClientHasLeftIsNotPassedOn` in `proxy`.
