# A transaction that outgrows the spill file crawls, passes `--memory`, and gets its neighbours refused

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.
- One tenant gets at most half a pool, and every request within the limits gets its turn. A slow client holds no memory.

## How it showed

With `--memory 512MB --cache-disk 256MB`, a tenant inserts 600 MB in one transaction, well within `transaction_bytes`. After 390 MB, each 4 MB takes 2 to 5 s, where it took some milliseconds. After about 80 s of that it gets `OVERLOADED`, which invites a retry that can never succeed. The writer peaks at 513 to 530 MB, in 3 runs of 3. In two, neighbours' small writes got 429 too. The control commits the same rows in 150 transactions, in 12 s and 248 MB.

## Cause

Unsaved pages have no share for each tenant. Once the spill file is full, every page that is written scans 4,096 frames in vain (internal/worker/pages/evict.go). The arena then grows to twice its budget (pages/arena.go), before everybody gets `ErrFull` (pages/version.go).

## A right result

A prompt refusal that names the limit, for that tenant alone.

## Of the same kind

`VACUUM`, `ALTER COLUMN` and migrations of a database that large.

## Fix

Unsaved pages are counted for each tenant, and shared like the other pools (`pages/room.go`). The room is the spill file and three quarters of the pages' memory, so eviction always finds a frame.
A tenant may hold no more than it leaves free, and then gets 429 while its checkpoint is hurried. An open transaction counts for a third. One that changes more than two thirds of `--cache-disk`
plus three eighths of the pages' memory gets `TRANSACTION_TOO_LARGE`, with that figure. Here it does so after 1 s, at a peak of 308 MB, and no neighbour is refused.

A restore had the same fault, and could never succeed if it was large. After its first pages it now only notes where each is, and the upload reads them from the past.

**Cost.** A transaction may be about 40% smaller than the largest that used to fit without crawling: 223 MB and not 390 here. With storage down a tenant gets 429 at half of the room.
Checkpoints are hurried from a quarter of it.

**Tests.** `TestATransactionThatCanNeverFitIsRefusedAlone`, `TestATenantLeavesAsMuchRoomAsItTakes`, `TestATransactionThatItsWorkerCanNeverHoldIsLostByName`, `TestARestoreOfAnySizeFits`.
`TestAChangeThatFindsNoRoomAtLastComesBackFromTheLog` used a greedy tenant to take every frame, which none can now, so it takes them directly.

**Checked** by a developer who did not write the change (a model). From reading, that test is as strict: all its checks of the tenant remain. So is `TestAFullWorkerRefusesWritesAndRecovers`, which wants another error, as exactly. `TestATenantLeavesAsMuchRoomAsItTakes` covers `ErrFull` and the recovery from it.
