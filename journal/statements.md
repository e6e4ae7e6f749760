# Statements that serve every tenant

## The problem

On [an application's traffic](app-baseline.md), preparing statements took as much CPU as running them. `BenchmarkEngine` in `lab/bench/app` sends that traffic straight to one engine with 1,000 tenants.
In its profile, 30% of the time was in SQLite's compiler. Half of that was for texts that the cache didn't have: a tracing comment, a `LIMIT 20`, which was kept for one tenant only, or another length of list.
The other half was SQLite preparing cached statements again, which it does whenever it has looked at an argument. That happens for every `LIKE ?` and `LIMIT ?`, and after `ANALYZE` for most searches.

Besides, [each schema had connections of its own](schemas.md). With 12 editions, 4 page sizes and 100 tenants with their own columns, there were about 150, and each had to prepare everything.

## What we built

**A statement depends only on what it looked up** (`core/shared.go`). We note each name that SQLite looks for while it compiles. The statement serves any schema that says the same about those names, so one connection serves all editions of a page size.
A program points into the tables that were parsed for it. A connection therefore keeps a small parsed schema for each edition, and lends it to SQLite only for a compilation.
Virtual tables are never parsed there. They belong to one database, as [a corrupted index taught us](bugs/shared-statement-corrupts-full-text-index.md).
As a backstop, a cursor finds its root page by the object's whole definition, so a statement that was shared wrongly fails before it opens a table that differs.

**The cache's key is the statement's form** (`sqltext/form.go`). Comments go, integers and strings become parameters, and a list after `IN` is padded with its last value to a power of two.
The result's columns, `ORDER BY`, `GROUP BY` and an upsert's target stay as written, since SQLite names or matches them by their text. A literal that an index's definition also has stays too, or the index might be lost.
If SQLite refuses the form, the original is prepared, so errors are SQLite's own.

**Plans are remembered by classes of arguments** (`core/arguments.go`, `sqlite/plans.go`). Hooks note why the compiler looked at an argument. If it only judged costs, the program is right for any value.
If it built the value in, as for a partial index or a pattern's prefix, the program gets a guard that is checked on each use. A reason that the hooks don't know gets a guard too, so a new release of SQLite can cost speed but not answers.
A class is the size of a limit, whether a pattern has a prefix, and how many rows the tenant's own samples promise, within a factor of two. The tenant keeps a hash of the plan for each class, and connections keep the programs.
A class that has had a long run is planned each time, since [classes alone made some searches a thousand times slower](bugs/narrow-search-inherits-a-scan.md).

**Editions that crowd a connection are set apart** (`sqlite/edition.go`). A connection keeps at most 2 MB of statements with the default pool, since an open transaction holds them all.
With everyone on one connection, 30 unlike applications of 50 statements each would not fit. So an edition that keeps missing moves to connections that it shares with few.

**Pages are found in a flat table** (`pages/table.go`). A tenant's memory is seldom in the CPU's cache, and a Go map took 10% of a posting's and of a point read's time in misses.

## What each gained

CPU µs a request in the engine, from its bytes to its answer and its sealed change. The three builds ran side by side on four otherwise idle cores each, of a shared 32-core EPYC, for three runs of 80,000 requests.

```sh
go test ./internal/lab/bench/app -run xxx -bench Engine -benchtime 80000x -count 3
```

| | The mix | An ORM's round trip | A point read | The posting |
|---|---|---|---|---|
| Before (0dc5ce5e) | 60.9, 61.7, 59.5 | 38.1, 37.2, 32.8 | 11.1, 12.0, 13.9 | 64.0, 69.2, 72.3 |
| Shared statements, forms and classes (52fb0b19) | 36.2, 39.0, 36.1 | 26.5, 23.7, 22.0 | 11.0, 10.0, 9.0 | 58.4, 53.8, 60.3 |
| And the flat table, and setting apart (122b8b69) | 37.7, 36.4, 35.3 | 24.7, 24.3, 21.2 | 9.1, 8.6, 9.3 | 54.7, 47.5, 56.6 |
| Plain SQLite on one warm tenant, from [the roofline](app-baseline.md#the-roofline) | 23 | 5.5 | 1.5 | 23 |

The first three parts were built together and weren't timed apart. But the point read and the posting have no literals or comments, so their 15% is what fewer connections gain.
The last row gains nothing measurable on the mix.

We also ran Prisma 6.19 and Drizzle against a cluster, with eight tenants of different schemas, half of them analysed, and the same calls on local files. All 4,400 answers agreed.
Of 11 kinds of call, the first 200 of each caused 3 to 97 compilations, and the next 200 caused 0 to 7.

### Other work, against release 0.3.0

These are the engine's own benchmarks at e346665 and 122b8b69, side by side, in µs.

| | e346665 | 122b8b69 |
|---|---|---|
| A report on 5,000 entries | 5,845, 6,173, 5,876 | 6,102, 4,330, 5,181 |
| 5,000 rows out | 1,649, 1,576, 1,117 | 1,274, 1,260, 1,302 |
| A bank feed of 500 rows | 1,258, 1,284, 1,276 | 1,446, 1,388, 1,279 |
| A posting's CPU over 2,000 different schemas of 60 tables, one run | 82 | 60 |
| The same over 2,000 tenants with a full-text index | 227 | 204 |
| The same on one tenant, from four threads | 54 | 61 |

The feed and the single tenant gained nothing, and may have lost a tenth. The feed's profile showed two older costs. Its body was measured twice, at 6% each time.
And while any long query was known, each of its statements was masked to see whether it was that query, at 8%. Now the body is measured once, and a repeated statement is masked once. We didn't time that on idle cores.

## What we left out

These were weighed on paper, unless they have figures.

| Option | Why not |
|---|---|
| Share a text with literals once a tenant has prepared it itself, as with [decoded requests](connections.md#what-timing-tells) | A tenant could hold one connection and send its guess again. A quick answer from a second connection would then confirm it |
| Turn on SQLite's switch for stable plans, which stops it looking at arguments | Partial indexes and prefixes would no longer be used, and a rare value would get a common one's plan |
| Take literals out of statements with named or numbered parameters | We would have to repeat SQLite's rules for numbering them. Drizzle and Prisma send a bare `?` |
| Copy pages in smaller pieces, or touch their lines first | A cold page took 0.4 to 0.9 µs to copy whole, and no less in those ways. Its first byte alone took 0.3 to 1.0 |

## Wrong guesses

- That a comment straight after `SELECT` can always go. In a subquery among the result's columns, it is part of a name. `TestSharedStatementsAnswerAsPlainSQLiteDoes` found that in its first run.
- That SQLite checks each row of `sqlite_schema` against its SQL. An automatic index has none. An imported file could list one under another table, and the next tenant's statement then failed at the backstop. Such a schema is no longer shared.
- That random tests would cover the rules. We broke six of them on purpose, and the tests noticed four. A child table that SQLite reaches only through its key now has a test of its own.
  The sixth keeps a pattern's guard if any partial index names a collation. We found no case that needs it, and kept it since it costs only speed.

## An independent test

A tester (a model) read the code and compared it with plain SQLite. It found no wrong row, and no write that reached a neighbour. It did find these:

- [Searches kept a scan's plan](bugs/narrow-search-inherits-a-scan.md).
- [Statements on views filled the memory](bugs/view-statements-hold-every-name.md).
- [Timing could confirm a literal](bugs/timing-confirms-a-full-text-query.md). By reading, it now tells only what the guarantees admit.
- [Large commits took quadratic time](bugs/large-commit-piles-up-pages.md).
- [A virtual table could hide `sqlite_sequence`](bugs/virtual-table-hides-sqlite-sequence.md).

`TestOneDifferenceInASchemaIsEnough` and `TestLiteralsMeanWhatTheyDoInPlainSQLite` keep what held. Those schemas were also imported into a cluster of 512 MB workers, with other page sizes, `auto_vacuum` and the legacy format.
With sleeps, read-only tokens and `BEGIN CONCURRENT`, all 9,234 answers agreed. A worker of that size holds about 90 of a tenant's open transactions, where 0.3.0 held 68. The tests that the author changed are as strict as before.

One difference stays. Plain SQLite drops `f(x)` from `WHERE f(x) OR 5`, and we evaluate it, so its error shows. `OR 1` is unchanged.

These are µs in the engine, with the two builds side by side on four cores each. The searches ran in turn.

| | e346665 | After the fixes |
|---|---|---|
| A bank feed of 500 rows | 2,811, 2,945, 3,077, 2,732 | 2,623, 2,776, 2,869, 2,925 |
| A cursor over the lines of 5,000 entries | 3,647, 3,706, 4,225, 3,060 | 2,847, 3,551, 3,287, 3,282 |
| A posting on one tenant, from 96 clients | 58, 53, 62, 62 | 52, 50, 58, 52 |
| The same from four threads that never pause | 54, 54, 56, 61 | 56, 60, 60, 65 |
| A full-text search with `LIMIT 20`, on one tenant | 14, 15, 15 | 14, 16, 16 |
| The same over 100 tenants | 104, 98, 96 | 102, 99, 112 |

The searches had taken 31 and 130 µs (`BenchmarkSearch`). Their form can't be shared, so SQLite prepared it again for each value of the limit. Such a query now keeps its literals.
The posting from four threads may still be a tenth slower, but a pair of runs with profiles went the other way, 70 against 58, and showed no cause.

## What is left

A request of the mix still takes 36 µs, of the 56 that the whole cluster may use. Its profile is now flat, and much of it waits for memory.

| Share | Where |
|---|---|
| 32% | SQLite's machine and b-trees |
| 13% | Reading pages that aren't in the CPU's cache. Each transaction copies the first one for its header alone |
| 8% | Decoding JSON |
| 7% | Finding a form and its statement |
| 7% | Choosing plans, mostly each tenant's first for a class, which fades in a longer run |
| 6% | Batons, which carry a transaction's stored SQL |
| 5% | Reading and encoding rows |
| 4% | Sealing commits |

Padding a list can make the planner expect up to twice its length, and a class is coarser than SQLite's own estimate. So a plan may differ from plain SQLite's where two cost about the same.
