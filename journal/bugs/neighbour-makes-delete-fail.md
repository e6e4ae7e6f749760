# A neighbour's `PRAGMA foreign_keys = OFF` makes another tenant's DELETE fail with `SQLITE_AUTH`

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "No PRAGMA affects or shows another tenant"

**How it showed.** Two tenants on one worker have the same schema. A DELETE cascades to a child table, whose trigger reads `pragma_table_list`. One tenant turns foreign keys off, and runs that DELETE. The other then sends the same text, and gets `SQLITE_AUTH`, "this PRAGMA is not allowed here". 5 of 5 pairs, in 2 of 2 runs. In the control the neighbour leaves foreign keys on, and all succeed.

**Cause.** The statement is compiled with no cascade, so it counts as fit for a shared connection. For the second tenant SQLite recompiles it unseen, now with the trigger. internal/worker/engine/sqlite/sandbox.go meets the PRAGMA too late to parse the whole schema, and denies it.

**Of the same kind.** [shared-statement-corrupts-full-text-index](shared-statement-corrupts-full-text-index.md), [failed-insert-keeps-its-row](failed-insert-keeps-its-row.md).

**Fix.** A connection drops its prepared statements whenever a switch changes.

**Test.** `TestANeighboursSwitchDoesNotFailAStatement`.
