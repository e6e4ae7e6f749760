# Cursors' large parts take the memory of other tenants' transactions

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model). On a worker of 256 MiB, eleven cursors were read quickly for 20 MB and then left. They held 62 MB of a pool of 32, and other tenants' transactions got 429.

**Cause** A cursor is admitted with parts of 128 kB. It went over to parts of 1 MB whatever was free, since one that is under way may overdraw the pool. With a slow standby, all of a worker's cursors did so at once.

**Fix** A cursor claims the memory for large parts first, within its tenant's share, and otherwise keeps small ones.
Enough stalled cursors of many tenants still fill that pool, as in 0.3.0, where thirteen did in the same test. Each holds about 4 MB once SQLite's own cache of pages has filled.

**Test** `TestCursorsGetLargePartsOnlyFromMemoryThatIsFree` in `internal/worker/engine`.
