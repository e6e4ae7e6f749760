# An abandoned administrative call with `Expect: 100-continue` ran late

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), as a hole in [another fix](healed-link-delivers-abandoned-purge.md).

**How it showed.** A client gave a restore up during a partition. When the link healed, the restore undid later writes.

**Cause.** The worker had just sent `100 Continue`, so the connection looked too fresh to need a proof.

**Fix.** Such a call waits until TCP has acknowledged the `100 Continue`. A client that awaits it has done so already.

**Test.** `TestAClientIsGoneThoughItsHangUpHasNotArrived`.
