# A waiting write still applies after its named token, admin token or key has been ended

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A revocation, change of limits or restore applies once, and holds for waiting requests.
- A retired key, old admin token or revoked named token fails at once on workers that answer in 5 s, and on others 10 s after they reach storage.

## How it showed

An insert waits behind another client's transaction. `paddock token revoke` returns. The same worker now gives that token 401, and the table is still empty. Two seconds later the other client commits. The waiting insert then runs, and gets 200. `key rotate-admin` and `key retire` do the same. 3 of 3 runs, for all three. After `tenant revoke`, the waiting insert gets 401 and isn't applied.

## Cause

These tokens are checked only on arrival (internal/worker/front/httpapi/sql.go). The writer's `recheck` (tenant/authorize.go) knows only the tenant's own epoch.

## A right result

A write that hasn't begun when the command returns gets 401. Or the manual says that it may still apply.

## Of the same kind

Seen once: a cursor goes on to its next statement after `token revoke` or `key retire`, while `tenant revoke` ends it.

## The fix

A request's grant carries its source: the key, the admin token's generation or the named token's id, with the version of the record that let it in. The writer judges that again when
the request starts, before its record, and before each answer or part of a cursor, if its own record is later. A writer with an earlier record doesn't, since it would take a new token for a revoked one.

The cost: a few bytes in a forwarded request, whose format is now 3, and an atomic load at each check.

Administrative calls [were mended later](admin-call-outlives-its-token.md).

`TestAWaitingWriteEndsWithItsToken` shows it.
