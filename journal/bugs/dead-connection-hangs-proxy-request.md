# A request hangs for minutes on a dead connection to a healthy worker

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it. A firewall forgot the proxy's open connections, and an `INSERT` had no answer after 400 s.

**Cause.** Health checks passed on their own connection, so the SQL counted as running. The kernel sends no keep-alives while data is unacknowledged.

**Fix.** Connections that carry SQL have a `TCP_USER_TIMEOUT` of 5 s, in the proxy, the Go client and the command. The request is then sent again with its key. Slow SQL is not affected, since the worker's kernel acknowledges it and answers keep-alives.

The first idea was one limit for all requests. But the kernel also counts the time for which a receiver reads nothing. So uploads, streamed answers and calls of the admin API keep the kernel's own limit, and can still wait long on such a connection.

**Cost.** A cut of over 5 s, or a large request that lies unread for that long, now leads to a resend. If that fails too, the outcome is unknown. Each HTTP request takes one more system call.

**Test.** `TestOnlyWhatCanBeSentAgainLeavesADeadConnectionEarly` reads each kind of request's limit from its socket. The tester's script, which drops packets and needs root, passes too.
