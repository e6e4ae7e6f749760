# Which SQLite: C, the library's Go, or a build of our own

## The problem

SQLite is the largest single cost of a commit. Before any code, a posting took 63 µs in `ncruces/go-sqlite3` (SQLite
compiled to WebAssembly, then translated to Go) and 50 µs in C, each on its own files. Was that fifth worth cgo?

## What we built

The commit "Build the engine on C SQLite too, to compare the two" (bd15f61) has both behind the build tag `csqlite`:
the same JSON, pool, authorizer and pages, with a VFS in C that calls back into Go. The C side is conda-forge's
SQLite 3.54.1. We favoured it: its journal stays in C's memory, memory accounting is off, and it has no memory limit.

`go test ./internal/worker/engine -run '^$' -bench .`, from a request's JSON to its sealed change and its answer. CPU
microseconds a request, three runs each, all six at once on two cores each of a shared 32-core EPYC.

| Request | Pure Go | C |
|---|---|---|
| Posting, one tenant | 25, 26, 27 | 25, 26, 28 |
| Posting, 2,000 tenants | 41, 43, 44 | 42, 42, 42 |
| The same with 60 tables and a trigger | 50, 58, 58 | 47, 52, 52 |
| Balance read | 3.5, 3.6, 4.7 | 3.7, 3.7, 4.4 |
| 5,000 rows out | 1,938, 2,086, 2,411 | 3,308, 3,374, 3,731 |
| Feed of 500 rows | 1,752, 2,159, 2,213 | 1,263, 1,319, 1,507 |
| Report over 10,000 lines | 11,769, 13,986, 14,018 | 5,974, 6,522, 6,790 |
| Posting that must parse 60 tables first | 726, 741, 830 | 342, 409, 440 |

## The first choice

Pure Go. C is twice as fast inside SQLite, and that shows in reports and in parsing. The main job spends its time
elsewhere: copying pages, JSON, and in C's case crossing between the languages for each page, lock and column.
Fetching a row's columns in one call would probably turn the "rows out" line in C's favour; we didn't build that.

What pure Go has besides:

- `go build` is the whole build, for any target.
- Each connection has a memory of its own. That makes the limit per tenant exact, where C's is per process, and it
  confines a bug in SQLite to one connection of a process that holds thousands of tenants.
- A call that SQLite can't interrupt can still be ended: see [sharing-sql.md](sharing-sql.md).
- Go's scheduler can preempt it.

We guessed that C would win the posting by the fifth that it won on its own. It didn't win at all.

## The second look

The first trial crossed between the languages for every page and column. A prototype with the VFS and the page cache in C, and one call for each request, gives
the bound. It has no limits, snapshots or eviction. The posting's SQL over 8,000 tenants, on 4 threads of a busy machine, median of 21 rounds in turn:

| | µs | Quartiles |
|---|---|---|
| Release 0.1's engine | 66 | 59 to 78 |
| The library's Go, on a flat page table with lean glue | 48 | 46 to 53 |
| C, likewise | 36 | 30 to 45 |

So C is worth a quarter at most, and only with our own code in C too. It would also need a C compiler on a fresh machine, and nothing could end a runaway
`instr()` or confine a stray pointer to one tenant. And we now wanted hooks inside SQLite, for [schemas](schemas.md).

| Way to a build of our own | Verdict |
|---|---|
| Patch the C, and compile it to WebAssembly and then to Go | Not built. It needs clang, Binaryen and SQLite's sources with five extensions, all pinned |
| Leave the library alone, and reach in by reflection | What we had. It can change data, but not intercept a call |
| **Rewrite the library's generated Go** | Chosen. `go generate` takes two seconds and needs only Go, and a test checks that the result is what is committed |

The generator sends a list of SQLite's calls to methods of ours, and patches a few lines. It fails if one no longer fits. The price is 5 MB of generated
code, about half a minute of CPU in a cold build, and a table of offsets into SQLite's structures that changes with each new version.
The plain library stays, as what the tests compare with.

What each part gave, on a busy machine, so to within a fifth:

| Change | Gain |
|---|---|
| A stack of 1 MiB, checked in software | SQLite's own limits work. Before, 64 KiB ended at 220 terms. A guard page would have doubled each connection's mappings |
| An interface of our own | A balance read from 7.8 to 4.2 µs, in one run. Closing a connection is now just unmapping it |
| No bounds checks: each connection reserves all 4 GiB that a pointer can reach | 500 inserts from 2.7 to 2.0 ms, 5,000 rows out from 4.3 to 3.3, and `BenchmarkReport` from 54 to 61 ms down to 39 to 45 |
| A radix sort on the first column, with SQLite's own sort for ties | `BenchmarkReport` from 45 to 29 ms. C SQLite 3.53's shell takes 34 to 38 for the same query, where ours took 20 to 30 on the same core |
| Moving the sorted records together | None that showed in nine runs each. Dropped |

What is left of a report is SQLite's virtual machine, at 60%, with no hot spot. Go's compiler spends about 20 instructions on each dispatch.

## The move to 3.55.0

3.54.1 corrupted a table on an upsert and gave several wrong answers. The new release showed what the generator's first design cost. Its patches named the translator's temporaries, such as
`t1783`, and nearly all of those had changed. The data had moved, and was cut into segments. Six offsets and opcodes were different, and one bit field had become a byte.
Patches now find their places by patterns that ignore names, and each must match in exactly one way.

The offsets are read off the code by the same kind of pattern, and the generator refuses a number in `layout.go` that has none. We checked them once against the C source, with `offsetof`.
Run on 3.54.1, the patterns gave that release's offsets, and failed in just the two places where the code was really different.

We had assumed that a newer release could only be better. One of our tests then failed on minus zero, so we read what SQLite's trunk had mended since. 3.55.0 has four regressions that would have hurt ledgers:

| In 3.55.0 | Our mend, in `core/corrections.go` |
|---|---|
| `-0.0`, which JavaScript makes of `-amount`, stays a real in an `INTEGER` column, and a `STRICT` one refuses it | It becomes 0 in every numeric column, as before |
| After `ANALYZE`, `min()` over an `IN` can be wrong | No seek-scans. Each value of the `IN` takes an ordinary search |
| A window that begins after its row, with a `FILTER`, skips too many rows | The skipped rows are counted once |
| An `OR` on a table to the left of a `RIGHT JOIN` gives rows too many | Such a table isn't searched by the sides of an `OR` |

`max()` over a sorted CTE that is used twice was wrong in both releases. One user dropped the CTE's `ORDER BY` as useless, and the other relied on it. Turning that optimization off would have sorted every such
subquery for nothing. Now only a CTE with several users keeps its order.

The log called only two of those regressions. The surer way was to build both releases from C, run the trunk's new tests on each, and look at what passes only on the older.
That found the fourth, and three more. The rest concerned damaged files or modules that we lack. 13 of the 76 files in Tcl didn't run to their end.

That method misses the bugs that both releases have. So an independent tester (a model) built the trunk from C, took the SQL out of the tests that it had gained since 3.55.0, and sent each statement to it and to a cluster.
That showed some thirty kinds of wrong answer, and five of them damaged an index or a row. We [mended most](bugs/sqlite-stores-and-answers-wrongly.md), and [then the rest](bugs/sqlite-answers-rare-queries-wrongly.md).
Do the same at each update, and delete each mend whose test passes without it. We didn't embed the trunk itself, since that needs the toolchain that we declined above, and it is no release.

The tester also compared 20,000 generated statements with the trunk, aimed at what we patch, and none differed. Of about 3,400 plans, 147 had a scan or a sort more than in 0.3.0. Those that we read had
a `DISTINCT` aggregate with a `FILTER`, a row `IN` an `EXCEPT VALUES`, or a condition on a compound's column of mixed affinities. Three had a `RIGHT` or `FULL JOIN`.
UUIDs kept their values in resent requests and concurrent transactions, and two concurrent writes with a `LIMIT` either conflicted or took different rows.

Four tests were changed with the move, and the tester found each as strict. The stray pointer now ruins the whole heap. Dropping a column that a stored name needs is now refused by SQLite itself.
`TestEveryFunction` can't compare `tan` or the UUID functions with the plain library, and other tests pin their values. The generator's check of every offset replaced a test of the version number.

## `LIMIT` on `UPDATE` and `DELETE`

D1 has these clauses, and Drizzle writes them. They are an option of SQLite's grammar, which the library leaves out, and the generator can't make parser tables.
So a statement that SQLite refuses gets a second try as `WHERE key IN (SELECT key ... LIMIT ...)`, which is what SQLite itself makes of it. Other statements pay nothing.
Three things could have deleted the wrong rows, and each has a test:

- `RETURNING` changes places with `LIMIT`, so each parameter is first given its number. Fuzzing that against SQLite found two forms of name that we had missed.
- A column may be called `rowid`, and a primary key may have another collation than its column. The key is read from the table each time, and the statement isn't cached.
- A CTE with the table's name would take its place in the subquery. That is refused.
