# The proxy resent an admin call that had an `Idempotency-Key` and no body

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** When the proxy's kept connection broke before the answer, one `POST /v1/keys` added two keys, and a delete that had applied got 404.

**Cause.** `net/http` resends a request with no body if it has `Idempotency-Key` or `X-Idempotency-Key`, even with `GetBody` cleared. The proxy passed both on,
though admin calls ignore them.

**Fix.** The proxy removes both headers from all that isn't SQL. It costs nothing.

**Test.** `TestACallWithAKeyAndNoBodyIsSentOnce` in `clients/proxy`.
