# A token that may only create tenants sets their limits

Status: fixed
Area: access
Severity: leak

Found by an independent tester (a model), reading [the fix that gives an import its limits](cut-restore-loses-limits.md). It came with that fix.

**Promise** Limits belong to the scope `tenants`, and "a call outside a token's scopes gets 403" (docs/operating/access.md).

**Steps** Make a named token with the scope `create`. With it, import a file with `?limits={"sql_time_ms":86400000}`. It gets 201, and the tenant has that limit. Every run.

**Control** The same token gets 403 from `PUT /v1/tenants/{tenant}/limits`.

**Cause** Scopes go by route (internal/worker/front/httpapi/scopes.go), and `createTenant` (routes.go) asks for no more when it is given limits.
It also ignores `?limits=` if no file comes with it, and answers 201.

**A right result** An import with limits needs both scopes.

**Fix** The parameter needs the scope `tenants` too, and a creation without a file refuses it.

**Test** `TestAnImportHasItsLimitsFromTheStart`, which fails without either half of the fix.
