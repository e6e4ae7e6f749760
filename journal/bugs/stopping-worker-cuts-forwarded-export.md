# A stopping worker exits in the middle of a forwarded export

Status: fixed
Area: operations
Severity: refusal

**Found** by an independent tester (a model). An export of 62 MB came through another worker. Its writer got SIGTERM and exited after 0.3 s, and the command failed with "unexpected EOF".

**Cause.** A stopping worker waited only for its own clients' requests.

**Fix.** It also waits for those that other workers have forwarded, for up to 10 s of the handover's 25. Closing a connection drops what is still queued, so after a long reply it makes one more round trip on that connection.
`TestAStoppingWorkerFinishesAForwardedAnswer` shows it.
