# The proxy sent `Access-Control-Allow-Origin` twice on Hrana's version checks

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** `GET /db/acme/v2` with an `Origin` got `*, *` through the proxy, which a browser refuses.

**Cause.** The proxy's server set the header, and the relay added the worker's.

**Fix.** A worker's header replaces the proxy's own of that name.

**Test.** `TestAVersionCheckAllowsItsOriginOnce` in `clients/proxy`.
