# Ended tokens work again on an old copy of storage

Status: open
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A named token is revoked. The operator goes on with an earlier copy of storage, as the manual says. The token writes again until it is revoked anew.

**Cause.** Revocations are only in storage. Deleting a worker's mark drops its cached record too.

**What was tried.** No fix was attempted, though one is possible. `accept-loss --all` could end every token, as a restore does. But that command also serves the loss of workers alone, where it would lock out every application for nothing, and the copy is served before the command runs. Workers could instead carry their cached revocations over to the copy. That misses tenants' own tokens, whose revocations are in their heads, and workers that were lost too.
