# A neighbour that leaves `recursive_triggers` off corrupts the full-text index of a tenant that turns it on

Status: fixed
Area: sql
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A tenant's requests touch only its own data." "No PRAGMA affects or shows another tenant."

**How it showed.** Two tenants on one worker have the same schema, with an R*Tree, and triggers that keep an FTS5 table. Their streams set `PRAGMA recursive_triggers = ON`, so that `UPDATE OR REPLACE` fires the delete trigger. The neighbour runs that UPDATE once with the default setting, deleting nothing, and later a search.

The victim's searches then count deleted notes, and its inserts fail. After a sleep, `integrity_check` reports a corrupt index. 3 tenants of 3, in 3 runs of 3.

**Cause.** As in [shared-statement-corrupts-full-text-index](shared-statement-corrupts-full-text-index.md). `Virtual` is noted at the first prepare only (internal/worker/engine/sqlite/core/stmt.go), when the statement had no trigger. sqlite/fulltext.go later keeps it, with the old FTS5 instance. A fix for `foreign_keys` alone would leave this.

**Fix.** As [for `foreign_keys`](shared-statement-corrupts-full-text-index.md), for every switch.

**Test.** `TestANeighboursSwitchDoesNotDamageAFullTextIndex`.
