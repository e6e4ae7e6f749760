# A busy WebSocket has calls fail when its server stops or reloads

Status: open
Area: clients
Severity: refusal

The feature's author noted it, and an independent tester (a model) saw it on real processes. No release had it.

**How it shows.** The proxy or worker that holds a socket is stopped or reloaded. If the socket isn't quiet for 100 ms within the next second, its last calls fail with the code 1001. They were not run, and the close says so.

**Cause.** Hrana has no message that asks a client to open another socket. The client learns of the end only when its calls fail, and stock clients send nothing again.

| Option | Why it wasn't built |
|---|---|
| Wait until the client changes sockets by itself | `@libsql/client` does so only after 60 s, and Python's client never does |
| Hand the socket to the next proxy | That needs its TLS state, streams and stored SQL too, and would help only a reload |

The expected failure [`stopping_server_fails_busy_socket.py`](../../openbugs/cases/stopping_server_fails_busy_socket.py) shows it, and checks that the failed call wasn't run.
