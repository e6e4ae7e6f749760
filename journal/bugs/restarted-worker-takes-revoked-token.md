# A worker that missed a revocation, and restarts while storage is down, takes the revoked token

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.
- A retired key, old admin token or revoked named token fails at once on workers that answer in 5 s, and on others 10 s after they reach storage.

## How it showed

worker-2 is killed. A named token is revoked, with 204, and gets 401. The stores then stop, and worker-2 starts again. An INSERT with that token through worker-2 gets 200 and is committed, though the writer itself doesn't take the token (503). 2 of 2 runs. The control leaves the stores up, and gets 401.

## Cause

When its first read of storage fails, a starting worker goes on with the cluster record on its disk, of any age (internal/cluster/records.go). It checks tokens by that copy, and the writer trusts the forwarded grant (internal/worker/tenant/authorize.go).

## A right result

The token is refused. A worker that starts takes no token until it has the present record.

## Of the same kind

`revoked-token-on-cut-off-worker`. By reading, retired keys and old admin tokens.

## The fix

A worker takes no token until it has enrolled: by then it has read every earlier revocation, and every later one finds it. Until then it answers 503, and isn't ready.

The cost: a worker that restarts while storage is down no longer passes requests on to warm writers, and listens 2 s later.

What is left: the status, the nodes, the metrics and `accept-loss` still go by the record on disk. Without that, a cluster that restarts with two stores' directories lost could never be told to go on.
A revocation that such a worker missed has named it.

`TestAWorkerThatStartsWithoutStorageTakesNoOldToken` shows it.
