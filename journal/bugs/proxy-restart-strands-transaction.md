# Restarting a proxy stops its application for 5 s, and loses a transaction

Status: open
Area: operations
Severity: outage

An independent tester (a model) found it, on real processes. No release had it. The manual promised no error over HTTP while systemd holds the port.

**How it showed.** Ten callers ran transactions and batches on one tenant. All four restarts took 5.1 to 6.1 s, and two `COMMIT`s over HTTP got `STREAM_EXPIRED`.

**Cause.** The old proxy waited for a request, which waited for the write turn. The next statement of the turn's holder waited in the kernel for the new proxy, which waited for the old one. Only the limit on a transaction's silence ended that.
The test of restarts had no transactions.

| Option | Outcome |
|---|---|
| Go on accepting while any request is under way | Rejected on paper. A busy proxy would never stop |
| Keep the connections of open transactions | Rejected on paper. A client's pool sends the next statement on any connection |
| **On SIGUSR2, start the next proxy on the same sockets, and let that stop the old one** | Chosen. A long query no longer holds up other clients either |

**What is left.** A plain restart behaves as before, as the expected failure [`proxy_restart_strands_transaction.py`](../../openbugs/cases/proxy_restart_strands_transaction.py) shows. The reload hasn't run under systemd itself: the test stands in for its socket of notifications.

**The test of a reload** is `TestAProxysSuccessorServesWhileItFinishes`.
