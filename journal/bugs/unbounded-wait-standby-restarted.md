# A tenant waits without bound when its writer is gone and a standby has restarted

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe.

## How it showed

A tenant's writer and one standby are killed, and the standby starts again at once. Reads get 503 for all of 60 s. The tenant is served only when the writer returns. Seen in 2 of 2 runs. The control kills only the writer, and fails over.

## Cause

T2 needs the writer intact, every standby intact, or all three members (`internal/worker/replication/protocol/takeover.go`). A restarted standby is never intact, since its disk might be an old copy. So a fix must change the rule, and the model first.

## A right result

The tenant is served within a bound, with every acknowledged commit.

## The fix

We had [argued](../old-disks.md#a-tenant-waits-when-its-writer-is-gone-and-a-standby-has-restarted) that no rule could give that, since the survivors' disks look the same whether or not one more commit was acknowledged.
That is true of the disks, but a crash leaves the host's memory too. A worker now [proves its replicas whole](../overlapping-failures.md) by a page there, or by its clean stop (P1 to P3), and then counts at once.

After a power cut nothing is left to prove with, so the tenant still waits. That is a limit in [the guarantees](../../docs/internals/promises.md#where-availability-ends).

## Of the same kind

A silent writer whose standbys' logs were both full made its tenants wait too. That is [fixed](full-standby-logs-block-failover.md).

`TestRestartsBesideASilentNodeHoldUpNoTenant` in the simulation and `TestARestartBesideASilentNode` in the trials show the fix.
