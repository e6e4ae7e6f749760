# A busy WebSocket has calls fail when its server stops or reloads

Status: fixed
Area: clients
Severity: refusal

The feature's author noted it, and an independent tester (a model) saw it on real processes. No release had it.

**How it showed.** The proxy or worker that held a socket was stopped or reloaded. If the socket wasn't quiet for 100 ms within the next second, its last calls failed with the code 1001. They were not run.

**Cause.** Hrana has no message that asks a client to open another socket, and stock clients send nothing again.

## What the client allows

These facts are from the code of `@libsql/client` 0.18.

- Its first call after a socket's first 60 s opens another socket. It closes the old one when that has no streams left. This is its only change of sockets that risks nothing, and no server can bring it forward.
- A call opens a new socket if the client already knows that the old one is closed. A close frame is no use for that: the client learns of it only when TCP has closed too, and its callers have acted on their answers long before.
  But a message that it doesn't expect, such as a second response to its hello, closes it at once. If that comes in the same read as some answers, their callers find the socket closed.
- It has at most 20 calls under way, not counting a transaction's statements.

## The fix

| Option | Outcome |
|---|---|
| **After a reload, wait for the client to change sockets** | Chosen, for up to 75 s. We had dismissed it as too slow, but an old proxy beside its successor holds nobody up. The Kubernetes example waits as long |
| **Otherwise withhold the last answers, and send them in one write with a `hello_error` and the close** | Chosen. Each caller comes to rest on an answer, and independent calls fill the client's 20 places |
| Hand the socket to the next proxy | Rejected on paper. `crypto/tls` can't export a connection, and it would help only a reload |

The real client sent transactions, statements and batches to one tenant, through a proxy on a held port, on a very busy machine. Each cell is one run, and counts failed calls. The rows always matched the calls that had succeeded.

| Load | Stops | Before | After | Longest call after, ms |
|---|---|---|---|---|
| Ten callers on one socket | 10 restarts | 100 | 0 | 168 |
| One socket with 200 calls a second, at random times | 10 restarts | 46 | 0 | 307 |
| 20 sockets with 10 calls a second each, at random times | 10 restarts | 4 | 5 | 423 |
| The same, with four busy callers beside them | 1 reload | 155 | 0 | 1,074 in a run of 61 s. That was probably the machine: [a later reload](../upgrades.md#a-second-test-before-the-base-was-named) had 982 there, and 150 on quiet cores |

## The window that stays

The third row shows it, and it is [an open bug](stop-fails-socket-call-on-its-way.md). A client with a free place may send a call at any time, for reasons of its own. Whenever the server writes its last bytes, such a call may be sent before the client has read them, and it can then get no answer.
So a stop fails about as many calls as such sockets send in one round trip and one turn of the application's event loop. It was not run, `transaction` sends it again, and [the manual](../../docs/applications/websocket.md#when-the-server-stops) says so.
After a reload this can only hit a socket that has had no call for 15 s, or a client that never changes sockets.

Three things widen the window again: answers over 16 KiB, which aren't withheld; withheld answers that reach the client in several reads, as over 16 KiB do with TLS; and a socket that has a transaction open at every moment for 4 s. [Slow callers](drain-closes-before-next-call.md) no longer do.

**The tests** are `TestAStoppingServerSendsItsLastAnswersWithTheClose`, `TestAProxysSuccessorServesWhileItFinishes`, and `TestRestartingTheOnlyProxyFailsNoTransactionAndNoSocket` with the real client.
