# `Transact` repeated a transaction whose statement was too large

Status: fixed
Area: clients
Severity: minor

**Found** by an independent tester (a model), by reading. A statement over `request_bytes` made `Transact` run its function again and again for 30 s, taking the tenant's write turn each time. Nothing applied.

**Cause** Inside a transaction every refusal comes as `STREAM_EXPIRED`, which stock clients need, and `Transact` repeats on that code.

**Fix** The message names the refusal, and `Transact` now gives up if that is `TOO_LARGE`. The code that writes those words also reads them (`hrana.LostToRefusal`).

**Test** In `e2e/goclient_test.go`.
