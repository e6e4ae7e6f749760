# A worker's own cache takes its log's room, and then keeps it from starting

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Where availability ends, nothing is lost, and service returns when the cause goes.
- `redundant` returns unaided in 30 s, given enough nodes, apart from a store's copying.

## How it showed

A worker with default sizes has a disk of 1 GiB, three quarters of it used by other files. Tenants insert 220 MB. The disk cache takes the last byte, and the worker exits: "write .../log/next: no space left on device". Every start then fails, writing `label.partial`, even once the cache is old enough to be dropped. 3 runs of 3. The control has a mostly empty disk.

## Cause

The cache may take a quarter of the disk's size, whatever is free (internal/worker/budget.go), and never gives room back to the log. A start rewrites the label (internal/cluster/dir.go) before it empties the cache or the spill file (internal/worker/worker.go).

## A right result

The cache leaves the log its room. A start first frees what is disposable.

## Of the same kind

One large transaction does it through the spill file, which is "emptied at every start" (3 runs of 3). `sort-fills-disk-worker-exits` is the exit alone.

## The fix

The cache grows only into [room that is really spare](../full-disks.md), and gives it back when others need it. A start empties `temp/` before it writes its label, and `pages/` too if the disk is full.
`TestTheDiskCacheTakesOnlySpareRoomAndGivesItBack`, `TestTheLogKeepsItsRoom` and `TestAStartOnAFullDiskDropsTheCache` show it. The cost: a nearly full disk has a smaller cache.
