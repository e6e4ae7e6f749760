# A pooled connection kept a baton that no worker would take, and failed for good

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** After a tenant was deleted and undeleted, every query on an existing `sql.DB` with the admin token got "the baton is damaged, or from another
tenant".

**Cause.** A session ended only after an unknown outcome. After this refusal it kept its baton, and the pool kept the connection.

**Fix.** `BAD_REQUEST` for a request with a baton ends the session, so each such connection fails one call. Going on without the baton was rejected, since that
would silently drop the session's PRAGMAs.

**Test.** `TestAPoolKeepsOnlyConnectionsThatCommit` in `e2e`.
