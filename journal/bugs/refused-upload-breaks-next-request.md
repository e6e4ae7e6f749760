# After a refused upload, the next request on that connection fails, even another client's

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**The promise.** "A client that never retries sees no error on a one-request transaction, unless its own worker failed." "A request past a limit fails with the limit's name and value."

**How it showed.** With no fault, a client sends 33 MiB through the proxy, and rightly gets 413. Another client then creates a tenant through that proxy, and gets 504 `OUTCOME_UNKNOWN`: "connection reset by peer". 3 runs of 3. After a request of 31 MiB it gets 201. A second oversized request also gets 504 in place of 413, as `@libsql/client` saw. Straight at a worker, a chunked request of 33 MiB does the same to the next SQL on its connection.

**Cause.** When a chunked body is left unread, fasthttp writes the answer with no `Connection: close`, and only then finds too much left and closes. `handle` (internal/base/httpconn/server.go) knows that the body is unread, but doesn't set the header. The socket lingers for half a second, so the sender's pool uses it again. The proxy sends every SQL body that it doesn't keep as chunks (`serveSQL` sets no `UploadBytes`).

**Of the same kind.** By reading: any early refusal of a chunked body, such as a 401, a 429, or the 409 of an import. The proxy and the Go client also count the reset against a healthy worker.

**Fix.** The server that workers and the proxy share sets `Connection: close` on any answer that leaves a chunked body unread. That costs such a client a new connection.

**Test.** `TestARefusalThatLeavesChunksUnreadSaysThatTheConnectionEnds` in `worker/front/httpapi`.
