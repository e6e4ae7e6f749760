# A tenant that was restored into another cluster took a provider's earlier tokens

Status: fixed
Area: operations
Severity: leak

**Found** by a developer (a model), who first listed it as a limit. Tokens that the tenant had revoked, or that were for an earlier holder of its name, opened it again.

**Cause** A new tenant got a cutoff only if its own cluster had seen the name before.

**Fix** One that comes from a backup always gets one. Its users sign in again.

**Test** `TestATenantRestoredIntoAnotherClusterTakesNoEarlierToken`.
