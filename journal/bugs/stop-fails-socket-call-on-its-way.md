# A stop fails a WebSocket's call that is on its way

Status: open
Area: clients
Severity: refusal

**Found** by the developer (a model) of [the fix for busy sockets](stopping-server-fails-busy-socket.md#the-window-that-stays). With 20 sockets that each sent 10 calls a second, ten restarts of a proxy failed five calls.

**How it shows.** A proxy or a worker is told to stop, and a call fails with the code 1001 or with "duplicated hello response". It was not run. A reload of the proxy spares busy sockets.

**Cause.** The call and the server's close cross on the network. Hrana has no message that asks a client to open another socket, and stock clients send nothing again.

Its case makes that crossing certain. It sends its call when the close has arrived, but before it has read that.
