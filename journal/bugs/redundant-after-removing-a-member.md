# The status says redundant while a tenant can't be served, once all but one of its dead workers are removed

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it. It breaks this promise: `redundant` means that one more failure loses and blocks nothing.

## How it showed

1. Start six workers, commit to a tenant, and kill its three workers. The status names the tenant, and advises `paddock node remove`.
2. Remove two of them, the second with `--accept-loss`. With `--standbys 1`, one plain removal does it.

The status says "Redundant: any one more node may fail", and names no tenant. The tenant gets 503 until the last worker returns or is removed. The control removes none.

## Cause

`findStranded` (internal/worker/front/admin/status.go) scans only if workers of two failure domains are out, and counts them in the view, which has no removed worker. `findLosses` scans only after a restart.

## The fix

A removal now counts as a restart, for [the search of the heads](redundant-after-power-loss.md). That names each tenant that no running worker holds, until it is served again.

Counting removed workers as failure domains that are down would be shorter. But they stay in the record for good, so from then on one dead worker would cost a scan at every call.

`TestATenantWhoseOtherWorkersWereRemovedIsNamed` shows it.

The tester's own script, unchanged, passes with the fix.
