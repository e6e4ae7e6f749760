# An export that is read slowly stops its tenant's commits, and its neighbours'

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- An export is one commit, named in `Paddock-Txid`. Commits go on. Its file appears only when whole.
- One tenant gets at most half a pool, and every request within the limits gets its turn. A slow client holds no memory.

## How it showed

Workers have `--memory 256MiB --cache-disk 64MiB`. A client reads an export of 33 MB at 200 KB/s, while the tenant adds new rows. After about 200 MB, every commit gets 429, "no room for more unsaved pages". So does another tenant's write on that worker. Both go on once the export is closed. Seen in 3 of 3 runs. In the control the export is read at once, and 330 MB are taken.

## Cause

The export pins a snapshot (`internal/worker/tenant/copy.go`). `stored` (`internal/worker/pages/version.go`) goes by the oldest pin. So no page written since can be dropped, even once it is checkpointed, and even if the export can't see it. They fill the memory and the spill file, which all tenants share.

## A right result

Commits go on. Checkpointed pages are dropped, or the export is ended with an error. Neighbours never pay.

## Of the same kind

Forks, long read transactions and cursors pin snapshots too.

## Fix

A checkpointed page is now kept only for a snapshot that can see it and whose own image lacks it. So a snapshot holds at most what was unsaved when it was taken.
Any other page leaves a mark in the table of versions, with no content, until the old snapshots end. Deleting it outright was the first idea, and is wrong: a copy of the page
that was then cached from either image would pass for both. What snapshots hold counts towards [the tenant's share](open-transaction-refuses-neighbours.md).

**Cost.** About 60 bytes of memory for each page that changes while an old snapshot lasts.

**Tests.** `TestASnapshotHoldsOnlyThePagesThatItSees`, and the random steps of `TestAgainstModel`.
