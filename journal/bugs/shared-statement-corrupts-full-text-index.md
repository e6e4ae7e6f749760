# One tenant's `PRAGMA foreign_keys = OFF` corrupts another tenant's full-text index

Status: fixed
Area: sql
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A tenant's requests touch only its own data." "No PRAGMA affects or shows another tenant."

**How it showed.** Two tenants on one worker have the same schema: deleting a folder cascades to its notes, whose triggers keep an FTS5 table. The neighbour runs `DELETE FROM folders WHERE id = ?` once, with foreign keys off, and later a search.

The victim sends only plain deletes, inserts and searches. Searches count deleted notes, and inserts fail with "constraint failed". Then every search and write gets `SQLITE_CORRUPT`. The damage is committed: it outlasts a sleep. 6 tenants of 6, in 3 runs of 3.

It also takes an R*Tree or `fts5vocab` table in the schema, or FTS5 settings that differ between the tenants.

**Cause.** `Virtual` is noted at the first prepare only (internal/worker/engine/sqlite/core/stmt.go), when the cascade was off. SQLite prepares the statement again with it. sqlite/fulltext.go then disconnects the table but keeps that statement, which holds the old FTS5 instance. Two instances now write one index, each from its own stale structure.

**Of the same kind.** One tenant can do it to itself (seen once). `recursive_triggers` (not run).

**Fix.** A connection drops its prepared statements whenever a switch changes, and one that has parsed a virtual table forgets everything before it serves another database. The code that compared FTS5's settings and disconnected single tables is gone: it repaired a connection in part, on facts noted at a statement's first compilation. In a prototype, a posting with an FTS5 trigger over many tenants went from 68 to 132 µs (one run each). A connection for each tenant would cost about 870 µs, and wouldn't do: one tenant could do this to itself.

**Test.** `TestANeighboursSwitchDoesNotDamageAFullTextIndex`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
