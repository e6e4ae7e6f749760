# The audit log doesn't say which tenant a refused SQL request was for, and omits 401s on shared connections

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- The audit log has each change, export, profile, backup, admin or named SQL, 401 and 403 once, within about a second, unless its worker crashes.

## How it showed

Three requests to `/db/acme/v3/pipeline` are refused: a named token without `sql` (403), another tenant's token (403) and an expired one (401). They are logged as `SQL on ""`, `SQL on "other"` and `SQL on ""`. `paddock audit --tenant acme` shows none, and the second blames a tenant that wasn't asked for. A 401 on `GET /v1/mux` isn't logged at all. 3 of 3 runs. The same tokens, refused on an export, are all shown under `acme`.

## Cause

internal/worker/front/httpapi/audit.go logs `req.Tenant`. That is empty after a failed authentication, and otherwise the token's own tenant (sql.go), unless the token is an admin's. mux.go returns its refusal without an event.

## A right result

Each refusal is logged, with the tenant of its path.

## Of the same kind

`audit --tenant X` also lacks the fork or `undelete --as` that made X, and `migrate skip`, `release` and `dry-run` on it, since their tenant is in the body (audit.go).

The expected failure [`audit_refusals_lack_tenant.py`](../../openbugs/cases/audit_refusals_lack_tenant.py) shows it.
