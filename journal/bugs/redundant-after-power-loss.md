# After a power cut, the status says redundant while a tenant can't be served

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

A cold tenant opens while the workers' fsyncs are held up. All three workers lose power: they are killed, and lose what they hadn't fsynced. Two come back. The status says "Redundant: any one more node may fail", and names no tenant. The tenant gets 503, still after 25 s. Seen in 2 of 2 runs. In the control it stays cold until after the cut, and is served.

## Cause

The head names three members, but none had written its replica down. The status goes by what workers hold (`internal/worker/replication/protocol/status.go`). It reads heads only if workers of two failure domains are down (`internal/worker/front/admin/status.go`). The takeover waits for the third member (`internal/worker/replication/protocol/takeover.go`).

## A right result

The status says not redundant and names the tenant, or the tenant is served.

The expected failure [`redundant_after_power_loss.py`](../../openbugs/cases/redundant_after_power_loss.py) shows it.
