# Pure-Go SQLite, or C through cgo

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

## The choice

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
