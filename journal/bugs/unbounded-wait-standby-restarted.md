# A tenant waits without bound when its writer is gone and a standby has restarted

Status: open
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe.

## How it showed

A tenant's writer and one standby are killed, and the standby starts again at once. Reads get 503 for all of 60 s. The tenant is served only when the writer returns. Seen in 2 of 2 runs. The control kills only the writer, and fails over.

## Cause

T2 needs the writer intact, every standby intact, or all three members (`internal/worker/replication/protocol/takeover.go`). A restarted standby is never intact, since its disk might be an old copy. So a fix must change the rule, and the model first.

## A right result

The tenant is served within a bound, with every acknowledged commit.

## Why it stays

No rule can give that while a commit needs only one standby and one disk may be old. The survivors look the same whether or not the writer and the restarted standby had acknowledged one more commit.
[The argument](../old-disks.md#a-tenant-waits-when-its-writer-is-gone-and-a-standby-has-restarted) has the model's trace of the loss, in 11 steps. It is the case `worker/naive/T2b-one-restarted`, which the model's ordinary test runs.

## Of the same kind

A silent writer whose standbys' logs were both full made its tenants wait too. That is [fixed](full-standby-logs-block-failover.md).

The expected failure [`unbounded_wait_standby_restarted.py`](../../openbugs/cases/unbounded_wait_standby_restarted.py) shows it.
