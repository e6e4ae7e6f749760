# While storage is down, receipts fill the writer's heap past `--memory`, and then its successor's

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.
- With storage down, open tenants commit until the log is full, then get 429.

## How it showed

With `--memory 512MB` and two stores down, one tenant sends 10,000 keyed `UPDATE ... RETURNING *`, each with an answer of 50 KB. None gets 429. The writer peaks at 1,289 to 1,497 MB. Once it is killed and storage is back, its successor peaks at 1,241 to 2,249 MB, and the tenant waits 25 to 55 s. 3 runs of 3. The control keeps storage up, and peaks at 177 MB. A container of that size would kill each in turn. The proxy and the Go client key every write.

## Cause

Each receipt since the last checkpoint is appended to one slice on the heap (internal/base/receipt/shelf.go). Only the log's size bounds it, which is up to 8 GiB, and the quota of 8 GiB. A new writer reads them all back before it serves (internal/worker/tenant/tenant.go), and `Save` builds all their sections in memory at once.

## A right result

Keyed writes get 429 before memory runs out, or their answers stay in the log.

## Of the same kind

Small receipts do the same more slowly, with an entry in `offsets` for each.

## Fix

Receipts in memory have a pool, a sixteenth of `--memory`. At first it was for workers' own keys too, [which was a mistake](long-read-refuses-writes.md). A write claims its receipt before its record is appended. If it can't, it waits up to 3 s for a checkpoint,
or not at all if those are failing, and then gets 429. Repeats and reads need no room. Checkpoints are hurried once a quarter of the pool is in use. A successor with less room than its predecessor stores receipts
as it reads them from the log. The writer now peaks at 230 MB, and its successor at 221 MB, which serves after 2 s.

Leaving the answers in the log was the other idea. It would still need a bound for the index, which takes about as much as a small receipt.

**Cost.** With storage down, keyed writes get 429 sooner. One tenant may have 16 MB of receipts at 512 MB, and 128 MiB at 4 GiB: there, about a million small ones. Each commit takes three more uncontended locks.

**Tests.** `TestReceiptsStayWithinTheirPoolWhileStorageIsDown`, `TestASuccessorWithLessRoomStoresReceiptsAsItOpens`.
