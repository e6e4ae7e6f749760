# After a power cut, the status says redundant while a tenant can't be served

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

A cold tenant opens while the workers' fsyncs are held up. All three workers lose power: they are killed, and lose what they hadn't fsynced. Two come back. The status says "Redundant: any one more node may fail", and names no tenant. The tenant gets 503, still after 25 s. Seen in 2 of 2 runs. In the control it stays cold until after the cut, and is served.

## Cause

The head names three members, but none had written its replica down. The status goes by what workers hold (`internal/worker/replication/protocol/status.go`). It reads heads only if workers of two failure domains are down (`internal/worker/front/admin/status.go`). The takeover waits for the third member (`internal/worker/replication/protocol/takeover.go`).

## The fix

A lease can be unknown only if all its members have restarted or are down. So the search for lost directories now goes by starts: once two workers differ from the last sound state,
the status reads the heads, and asks the members which replicas they hold. It names each tenant that none holds, and has it opened, since nothing else would repair its lease.
When one worker has restarted and its tenants are repaired, the sound state moves on with no scan. So a rolling restart that waits for the status needs none.

The other option was to name a replica in a head only once it is on disk. That would add an fsync to every cold open, and change T5.

The cost: after several workers restart together, the cluster is not redundant until every head has been read once.

`TestALeaseThatAPowerCutErasedIsNamedAndReopened` and `TestARollingRestartNeedsNoScan` show it.
