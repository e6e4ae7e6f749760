# A stop fails a WebSocket's call that is on its way

Status: open
Area: clients
Severity: refusal

- Symptom: A call on a WebSocket fails with the code 1001 or "duplicated hello response", and was not run
- Trigger: It was sent just as a stopping proxy or worker closed the socket, or in a transaction that awaited another call on that socket
- Remedy: [Reload the proxy](../../docs/applications/proxy.md#upgrading-and-stopping-it) instead of restarting it, or [send the call again](../../docs/applications/websocket.md#when-the-server-stops)

**Found** by the developer (a model) of [the fix for busy sockets](stopping-server-fails-busy-socket.md#the-window-that-stays). With 20 sockets that each sent 10 calls a second, ten restarts of a proxy failed five calls.

**How it shows.** A proxy or a worker is told to stop, and a call fails with the code 1001 or with "duplicated hello response". It was not run. A reload of the proxy spares busy sockets.

**Cause.** The call and the server's close cross on the network. Hrana has no message that asks a client to open another socket, and stock clients send nothing again.

Its case makes that crossing certain. It sends its call when the close has arrived, but before it has read that.

**No server can prevent it.** That follows from the code of `@libsql/client` 0.18 and `@libsql/hrana-client` 0.10.

1. `#openStream` puts a call on the present socket unless that is marked as closed. It changes sockets by itself only after 60 s, by its own clock.
2. Only `#setClosed` sets that mark, and it rejects every request that has no response yet. Nothing sends one again.
3. So some last byte of the server's makes the client leave, and no response counts after it. A call that starts after that byte was written, and before it is read, must fail.

The window is one round trip and one turn of the client's event loop. It was a round trip longer if the server had withheld no answer, since the client then learnt of the close only when TCP had ended. Now the `hello_error` always comes first.

A call that follows an answer is another matter, because the server can foresee it. [Those failed too](drain-closes-before-next-call.md), and no longer do.

**Checked** by a second developer (a model), against the same source. The three steps hold. To wait for the client's own change of sockets doesn't close the window either: the call that starts that change still goes on the old socket, and may come at any time.
