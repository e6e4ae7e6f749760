# After an outage, running workers take writes on an old copy of storage for seconds

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it, in the fix for [an old copy of storage](old-copy-of-storage-accepted.md). It breaks these promises: a client sees its own acknowledged writes; and a
worker "holds storage to its own mark and other workers' at its start, after an outage, and every 2 s". The guarantees excuse only a swap with no outage, for 2 s.

## How it showed

1. Start six workers and three stores. Commit a row to a tenant, and put it to sleep.
2. Copy the stores' directories. Commit a second row, and put the tenant to sleep.
3. Stop the stores for 20 s, and start them on the copy. The workers keep running.
4. Write and read through every worker.

Reads lack the second row, and writes are acknowledged, for 12 s and more. Those writes are on a history that the right storage never had. The control starts the stores on their own directories.

## Cause

`Binding.check` (internal/cluster/binding.go) sets `toAsk` to 0 after its first success, so the check after an outage asks nobody. A worker that has changed no head since the copy passes it.
It then asks one random worker every 2 s, and learns only that one's own mark, not what it has heard. So the gap grows with the share of idle workers.

## The fix

Each look that fails now asks eight other workers for their marks. No call goes to the first group, or to S3, until it has shown them all. Calls that wait share those reads.

`TestAnIdleWorkerGoesByOthersMarksAfterAnOutage` shows it.

## What is left

A look waits 5 s for storage, so an outage of under about 7 s may pass unnoticed. An idle worker then serves the copy until it asks one that has a later mark. In a fleet of over nine,
those who are asked are a sample, which may have only idle workers.

The tester's own script, unchanged, passes with the fix.
