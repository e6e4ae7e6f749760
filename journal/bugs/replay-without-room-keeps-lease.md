# A worker with no room to replay a tenant's log keeps the tenant, and never serves it

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

The writer has more `--memory` and `--cache-disk` than its standbys, as on a larger machine. Forty small UPDATEs change 160 MB of pages, with too little log for a checkpoint. The writer is killed, and is back in 3 s. Every request then gets 429, "replay its log: ... no room for more unsaved pages", or 503, for as long as it was watched, over a minute. A move to the old writer gets 429, and so does a sleep. The status says "All is well". 3 runs of 3. The control, with equal workers, serves in 3 s.

## Cause

A replay holds every changed page at once (internal/worker/pages/replay.go), and can't checkpoint midway. Checkpoints count log bytes, or the writer's own room. After a failed open the tenure stays (internal/worker/tenant/tenant.go), and a move, sleep or drain must open it first.

## A right result

The tenant is served: the replay stores pages as it goes, or the worker gives the tenant up.

## Of the same kind

A standby whose disk is full, and so spills nothing. Any other lasting error of an open.

## Fix

Before each batch, a replay that is past its share uploads a checkpoint, and so frees its pages. Such a checkpoint is never published, and the first ordinary one builds on it.
It must not come before an uploaded change in the log: that change's image isn't built on it, and a later sweep would delete files that are in use. So a replay that is short of room first skips to the last such change.
While the disk refuses pages, the spill file counts as full. The tenant is now served 4 s after the crash.

A replay of the past, for a fork, an export or a restore, can store nothing. A tenant's share keeps each span small enough for a worker of the same size. A smaller one refuses with 413, and names `--cache-disk`.

**Cost.** A worker that is short of room uploads before it serves.

**Test.** `TestAReplayWithoutRoomStoresPagesAsItGoes`.
