# An abandoned administrative call ran late if it came on a new connection

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), in 3 of 3 runs, as a hole in [another fix](healed-link-delivers-abandoned-purge.md).

**How it showed.** A link failed in the middle of TCP's handshake. The client counted as connected, sent a restore, and gave up. When the link healed, the resent request completed the handshake, and the restore undid later writes.

**Cause.** We asked the kernel when it had last sent data. For a new socket it gives the time of its creation, so the request passed for young. A retransmission would have misled us in the same way.

**Fix.** The server keeps the time of its own last write. A connection with none must give a proof.

**Cost.** A call that is the first on its connection, as `curl`'s are, takes one more round trip.

**Test.** `TestAClientIsGoneThoughItsConnectionLooksFresh`.
