# A large view or a wide table stops a tenant's feed for good

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model).

With a view of 4,000 rows of `VALUES`, or a table of 1,700 columns, the feed ended with `SQLITE_INTERNAL` on every worker, and its cursor never passed that commit.

**Cause** `Engine.Edit` had no claim on memory, so it panicked when SQLite grew by over 512 KiB at once.

**Fix** It has one, which also mends its other callers. The view had stopped failing once the feed [compiled no views](feeds-of-nested-views-pass-memory.md), so the tester's script passed while a wide table still failed.
Smaller steps of growth in `Edit` are still not counted there.

**Test** `TestAVeryWideTableHasAFeed`.
