# Connections belong to schemas, not tenants

## The problem

A worker holds 8,000 open tenants in 2 GB. Measured before any code: a connection takes 344 KB and two memory
mappings, 8,000 of them add 116 ms to each garbage collection, and a posting over 8,000 connections in turn takes
63 µs, because nothing of any one is in the CPU's cache. Opening one for each request reached 4,400 a second.

## Options

1. **A connection for each tenant, with the least recent closed.** 8,000 don't fit, and each miss costs an open and a parse.
2. **A connection for each request.** Too slow, as above.
3. **A small pool keyed by schema**, whose connections are pointed at another tenant's pages for each request. Chosen.
   Only this one was built.

CPU microseconds a posting, from JSON to sealed change, in `BenchmarkPosting` as it then was (three runs on one core of a shared
32-core EPYC, a pool of 256 MiB):

| | |
|---|---|
| One tenant, whose page cache stays valid | 25 to 27 |
| 2,000 tenants of one schema, on one connection | 41 to 44 |
| The same with 60 tables and a trigger | 50 to 58 |
| 2,000 different schemas of 4 tables | 139 to 165 |
| 2,000 different schemas of 60 tables | 726 to 830 |

In a profile of the second line, JSON takes 5 µs, and fetching pages that aren't in the CPU's cache about 8.

## What a connection remembers

Sharing is safe only if all of it is accounted for. We first kept a table of known state, and scrubbed each entry. It missed these:

| Left behind by | Seen by the next tenant as |
|---|---|
| `PRAGMA case_sensitive_like`, even when turned off again | `SQLITE_CORRUPT`: `like()` was no longer deterministic, so a generated column that used it didn't parse |
| Parsing a schema with an unknown collation | Its name, in `collation_list` |
| Planning any query | Which tables were queried, in `PRAGMA optimize(3)` |
| Using `json_each` or a `pragma_` table | Its name, in `module_list` |
| Naming the `temp` database | A row in `database_list` |
| A low `memory_bytes` | `soft_heap_limit`, which SQLite only ever lowered |

The last three came from reading SQLite for more of the same kind. So the rule is now the other way round: `sqlite/sharing.go` lists what a
connection may do and still be shared, and anything else gets it closed. The cost falls on schema changes and rarer PRAGMAs, which open
a new connection.

| State that remains | What happens to it |
|---|---|
| Page cache | Dropped unless the open database and its txid are the same. SQLite's own check, a counter in the header, is equal across copies of a template |
| Parsed schema, statistics, virtual tables | See [schemas.md](schemas.md) |
| Page size, encoding, vacuum mode | Fixed for a connection's life |
| Bound values | Freed after every run |
| `last_insert_rowid()`, `changes()`, `total_changes()`, eight PRAGMAs | Set from the stream's baton |
| Other PRAGMAs that set something | Never reach SQLite. Many act when *prepared*, even for `describe`, so the authorizer stops them |
| The planner's marks on tables | Even a plain query leaves them, so `PRAGMA optimize` is told to ignore them |

`TestTenantsBehaveLikeSeparateDatabases` runs random SQL on tenants that share connections and on separate plain
databases, compares every answer, and searches each file for the other tenants' bytes. `surface_test.go` does the same for every PRAGMA,
function and module that SQLite lists, and after each asks a neighbour all that a connection can tell.

`changes()` was the hard one, as SQLite has no call to set it. At first a function of ours stood in, guessed from the statement's text whether
it was asked by the statement or by a trigger, and the last statement ran again with no database to zero the real count. The guess was
wrong for a table named `changes`, for views and for defaults. Now we write the two counters in SQLite's structure, which is less code and
exact. After a transaction that wrote to FTS5, `changes()` counts FTS5's own last statement, as plain SQLite 3.54.1 does.

## What timing tells

A request's [shape](speed.md#what-we-kept-1) holds its SQL, literals included, and all tenants used to be compared with the same ones. So any
tenant could test a guess at another's request by timing its own. The table has decoding's share of the engine's CPU, in profiles of
`BenchmarkPosting` with 8,000 tenants on a busy machine. The engine took about 50 µs of each commit.

| Shapes | Runs, % | |
|---|---|---|
| Shared by all | 4.7, 4.1 | |
| None | 10.0, 11.2, 11.1 | About 3 µs more, or 2% of a whole commit |
| A copy for each tenant | | Not built. 8,000 copies would be cold in the CPU's cache, and their memory needs a bound |
| **Shared memory, but each tenant must teach a shape before it is compared with it** | 6.6, 6.5 | About 1 µs more, or 0.8%, over each tenant's first 300 requests. Half of that is the teaching |

Prepared statements tell the same, among tenants of one schema. Keeping those with literals apart would also catch `LIMIT 1` and
`status = 'open'`, and have most applications prepare on every request. They stay shared, and [guarantees.md](../docs/internals/promises.md) says so.

## More schemas than fit

A miss costs the parse, which is SQLite's own work, so the aim is few misses. They should rise in proportion, from the point
where the pool is full. But a connection's memory never shrinks, and a miss reused the oldest connection whatever its size. So
each one ended up as large as the largest report, and the pool held a fraction as many. Now one of over 1 MiB is closed instead.

`BenchmarkSchemas`: CPU microseconds a request, with 60 tables, a pool of 256 MiB, and a report for every 200 postings. One run,
with both builds at once on the same 8 cores.

| Schemas | 100 | 300 | 600 | 2,000 |
|---|---|---|---|---|
| Reuse any | 140 | 391 | 688 | 838 |
| Close the large | 131 | 177 | 484 | 857 |

Two more were weighed and not built. Evicting the newcomer rather than the oldest would resist a job that visits every tenant,
but a user's burst of requests would then miss each time. Saving a parsed connection's memory, compressed, would fit several
times as many, but the library's Go objects point into that memory.

## FTS5's integrity check

It checks an index as its connection last saw it, and so took other connections' commits for damage. Resetting the schema
first cured that, but not in a transaction that had written, or behind a view. Now the authorizer notices the check, and a cursor
is opened on each virtual table first, which makes FTS5 look again.

## What we got wrong, and what is left

- We meant to take the fingerprint with a query. That parses the schema, so 8,000 tenants opening after a failover
  would have cost seconds. We read the b-trees ourselves.
- The property test found that `CREATE VIRTUAL TABLE` changes `changes()`.
- We took it that the key had to include root page numbers, since prepared statements hold them. So every migrated fleet drifted towards the last two lines
  of the first table. [schemas.md](schemas.md) has the cure, which also makes a miss far cheaper than the figures above.
