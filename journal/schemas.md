# Sharing by what a schema says

Connections and plans have since been shared further: see [statements.md](statements.md).

## The problem

[Connections belong to schemas](connections.md), and a schema's key included its root page numbers, its statistics and, with a virtual
table, its owner. One `CREATE INDEX` in tenants of different sizes, one `ANALYZE` or one FTS5 table gave every tenant a key of its own.
6,000 tenants of 60 tables then spent three quarters of their time parsing schemas. The headline held only for fleets that were never migrated.

## Options

| Option | Verdict |
|---|---|
| Renumber pages in the VFS | Not built. SQLite refuses a page beyond the file's end, so every file would need a free range inside it |
| Patch root pages in prepared programs | Not built. SQLite prepares again by itself in the middle of a step, and FTS5 has statements of its own. One missed program writes into the wrong table |
| Work out in Go which tables a statement needs, and parse those | Not built. Views, triggers and foreign keys make that a second name resolver, and a missed child table loses a cascade silently |
| **Translate root pages where a cursor opens, and parse a table when SQLite looks its name up** | Chosen. Both are single places that everything passes through. It needs [a build of our own](sqlite-build.md) |

The first three were weighed on paper only.

## How it works

A tenant's *catalog* is its `sqlite_schema`, read in Go: rows that are shared between tenants, and its own root pages. SQLite is told a
row's position in place of its root page. Switching tenants swaps one pointer. If two catalogs differ, but not in anything that the connection
has looked up or looked for in vain, nothing is parsed again either.

Statements that go through all objects or change them (DDL, `EXPLAIN`, most PRAGMAs) make SQLite parse the whole schema in its own way. They are
not on the list of what a shared connection may do, so it is closed afterwards. UTF-16 files and schemas of over 2,048 pages are always parsed whole,
and not shared.

Four things that SQLite gets from parsing in order had to be kept: `sqlite_sequence`, which it never looks up by name; the protection of a virtual
table's own tables; the order of a parent's foreign keys, which is the order of their actions; and the check of the cookie, which is now against the catalog's.

## Statistics

Any plan gives right answers, so the question is only whose plan a tenant gets. A hook in the planner loads one table's rows of `sqlite_stat1` and
`sqlite_stat4`, for the current tenant, just before they are weighed.

| Statement | Cached as |
|---|---|
| The planner never ran: inserts, and searches by rowid or a unique key | One, for all |
| Its plan doesn't depend on its arguments | One for each plan. The tenant remembers the hash of its own |
| SQLite weighs its arguments against samples | Planned again for each run, as in plain SQLite |

`TestEachTenantGetsThePlansOfItsOwnStatistics` compares the order of unordered results with plain SQLite's, on skewed data.

The last kind costs most. `BenchmarkLayouts`' query took 7 µs without statistics, 95 to 120 with them at first, and 35 once the samples were read into
reused buffers and laid out in one allocation. Planning itself is about 10 of those. We considered settling on a plan after five equal ones,
as PostgreSQL does, and didn't: a rare value would then get the common value's plan.

## Virtual tables

At first they were disconnected at each change of tenant. FTS5 already copes with other connections' writes, but it trusts a counter for its settings, which
tenants can have in common. So it now stays connected if the tenants' `_config` tables are equal and the connection has written none. A posting that a trigger
indexes took 150 to 167 µs before and 93 to 98 after (three runs each, side by side). R\*Tree is still disconnected.

That was wrong. A statement could hold a table that had been disconnected, and [corrupted indexes for good](bugs/shared-statement-corrupts-full-text-index.md). No virtual table now passes
from one database to another: a connection that has parsed one forgets all that it has parsed and prepared.

Our first way to go from a catalog to the whole schema in mid-transaction was to make FTS5 flush, with a savepoint. The differential test saw
`total_changes()` four short. The connected tables are now carried over as they are.

## Tenants with columns of their own

These parse the few tables that a request names, and prepare its statements. The engine's CPU for a posting in `BenchmarkLayouts`, in µs, on a busy 32-core EPYC:

| | Pristine | Migrated | Own columns |
|---|---|---|---|
| Before | 57 | 3,033 | Not run |
| Catalogs | 43 | 55 to 63 | 145 to 188 |
| And seldom-used schemas borrow the latest connection, not the oldest; with the cheaper samples | | 38 | 121 |

The machine's noise is as large as the last step, which the migrated column shows: it has no misses to gain from. Parsing again only the table that differs might
save another third, and wasn't built, as it needs each statement's dependencies.

Whole commits are in [past-runs.md](past-runs.md#migrated-schemas): migrated tenants went from 5,100 to 6,500 commits a second, a fifth of the pristine throughput, to level with it.

## Wrong guesses

- That planning again would be the cost of samples. Loading them was seven times that.
- That statistics had to be part of a connection's key. The posting hardly consults them.
