# The status says redundant while a tenant's standbys can't reach each other

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

The link between a tenant's two standbys is cut. 20 s later, the status from its writer says "All is well: any one node may fail". The writer is killed. The tenant then gets 503 from both standbys, still after 35 s. Seen in 2 of 2 runs. The control has no cut, and fails over.

## Cause

A takeover needs both standbys (T2; `internal/worker/replication/protocol/policy.go`). But a standby's only partner is its writer (`internal/worker/replication/protocol/standby.go`). So `ailing` (`internal/worker/replication/protocol/status.go`) never looks at the other standby.

## The fix

The standbys of a lease now exchange heartbeats too. Each reports those that it takes for down, and the status names the pair if both answer it.

Watching only when the status asks would be cheaper, but a new watch starts with the benefit of the doubt, so a single call would always pass.
The cost is more heartbeats in a large fleet: a worker now also has the other buddies of its writers as partners. That hasn't been measured at scale.
The writer doesn't pick other standbys, so the operator must mend the link.

`TestStandbysThatCannotHearEachOtherSaySo` shows it.
