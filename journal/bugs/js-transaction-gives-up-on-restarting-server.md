# The JavaScript `transaction` gives up while its server restarts

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. It threw `ECONNREFUSED` after 40 ms, though the proxy was back within a second.

**Cause.** It started again after a socket had closed, but not after one had failed to open.

**Fix.** Before the `COMMIT`, it starts again after any failure of the socket that a restart can explain.

**Test.** "transaction waits for a server that is restarting, but not for one that refuses it", in `clients/js`.
