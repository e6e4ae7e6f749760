# A query parameter that a call doesn't take was ignored

Status: fixed
Area: access
Severity: wrong

**Found** by an independent tester (a model). `GET /v1/tenants?prefix=pr-` listed every tenant, so a script that cleans up previews would have deleted them all.
Others of the kind were worse: `POST …/tokens?read_only=true` gave a token that can write, and `DELETE /v1/tenants/acme?dry_run=true` deleted the tenant.

**Cause** Each handler read the parameters that it knew. Only the export looked at the rest.

**Fix** A route now lists its parameters, and `Server.admin` refuses any other, and any that is given twice. The metrics and the profiles are left out, since their parameters belong to the libraries that serve them.

**Test** The table of bad input in `e2e/admin_test.go`.
