# Restarting a proxy stops its application for 5 s, and loses a transaction

Status: fixed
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
| **On SIGUSR2, start the next proxy on the same sockets, and let that stop the old one** | Chosen for upgrades. It left a plain restart as it was |
| Give accepted connections to systemd's store of files | Rejected on paper. Only reading a request shows whether it continues a transaction, and with TLS the connection can't be passed on after that |
| **On SIGTERM, wind down with the port open** | Chosen for restarts |

## Winding down

1. The proxy goes on serving, but closes each connection after its answer. It waits for the connections that it had at the start, so a long query holds up nobody else.
2. If systemd keeps the port, it stops accepting for up to 0.4 s, and closes its WebSockets. If everything ends meanwhile, it exits. Without a queue for a write turn, that is all.
3. Otherwise it accepts again, but serves only open transactions, for as long as the requests under way become fewer. Once there are none it repeats step 2, and redirects the requests that it has held to their own URL.
   To run those would start a new queue. If the attempt fails they do run, and it begins again.

Meanwhile each change feed is cut after 0.2 s, and a replica's pull waits only 0.1 s for a commit. Their clients ask again.

The real `@libsql/client` wrote to one tenant through ten restarts, on a very busy machine:

| Callers | Failed calls, before and after | Longest call in ms, before and after |
|---|---|---|
| Ten over HTTP | 30 and 0 | 6,943 and 676 |
| Ten over HTTP, and ten on a WebSocket | 129 and 0 | 6,952 and 627 |

With half a second's grace for idle connections, one call failed in about 80 restarts, with "fetch failed". We couldn't repeat that. Our guess is that Node took a spare connection just as the proxy closed it.
A grace no longer makes anyone wait, so it is now 5 s, by when Node has closed such a connection itself.

**What is left.** A client that follows no redirects sees step 3 as an error, so [it is spared at first](proxy-restart-redirects-rust-client.md). If nobody holds the port, it refuses connections between the two proxies.
None of this has run under systemd itself: the tests pass the port as it would, and stand in for its socket of notifications.

**The tests** are `TestRestartingTheOnlyProxyFailsNoTransactionAndNoSocket`, `TestAStopFinishesTheRequestsUnderWayAndTheTransactionsThatTheyWaitFor` and `TestAProxysSuccessorServesWhileItFinishes`.
The expected failure that they replace sent its `COMMIT` only after the restart. Such a transaction still expires, since the proxy waits for the request behind it, and it is silent for over 5 s. A real client sends its `COMMIT` meanwhile, and is now served.
