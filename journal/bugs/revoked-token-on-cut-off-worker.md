# A worker without storage and coordinators takes a revoked token for as long as that lasts

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.
- A retired key, old admin token or revoked named token fails at once on workers that answer in 5 s, and on others 10 s after they reach storage.

## How it showed

worker-2 is cut off from the stores and coordinators, and still reaches the other workers. A named token is revoked through worker-0, with 204. 40 s later an INSERT with that token, through worker-2, gets 200, and is committed by a writer that itself refuses the token. Seen in 2 of 2 runs. The control has no cut, and gets 401.

## Cause

A worker checks tokens by its last copy of the cluster record, of any age (`internal/worker/cluster.go`, `internal/cluster/records.go`). The revocation skips it (`internal/worker/front/admin/ask.go`). The writer trusts the forwarded grant (`internal/worker/tenant/authorize.go`).

## A right result

The token is refused, by that worker or by the writer. Otherwise the revocation fails, or names the worker.

## Of the same kind

Retired keys and old admin tokens.

## The fix

As for [a revocation through a cut-off worker](revoke-through-cut-off-worker.md): every enrolled worker is sent the record, or is named. It needs no storage to take that in.
The writer also [checks the token's source](revoked-token-writes-while-waiting.md). Having a worker stop serving when its record is old was rejected: it can't tell its own cut from storage being down, when it must serve.

`TestARevocationNamesAWorkerThatItCouldNotTell` shows that a worker which is listed as down is asked.
