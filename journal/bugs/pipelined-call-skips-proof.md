# An abandoned administrative call ran late if it was pipelined behind another request

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), in 3 of 3 runs. It came with [another fix](prelude-corrupts-pipelined-answer.md).

**How it showed.** A client pipelined a `GET` and a restore during a partition, and gave up. When the link healed, the restore undid later writes.

**Cause.** The first answer had just been sent, so the connection looked too fresh to need [a proof](healed-link-delivers-abandoned-purge.md). Nothing checked that the client had acknowledged that answer.

**Fix.** Every such call waits until all that was sent has been acknowledged. That replaces [the special case for `100 Continue`](expect-continue-skips-proof.md).

**Cost.** A pipelined call waits for a round trip. Any other request has brought the acknowledgement with it.

**Test.** `TestAClientIsGoneThoughItsConnectionLooksFresh`.
