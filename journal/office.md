# The office's gaps

## The problem

Beside PostgreSQL, small reads took 2.3 to 5 times as long, the month-end report 2.3 to 3.3 times, interactive transactions
1.7 times, and cursors up to twice. [past-runs.md](past-runs.md#the-office) has today's table. The figures here
are from a shared 32-core EPYC, and from `perf` during `paddock bench office`.

## Small reads

A balance takes the engine 4 µs. On an idle cluster, `GET /healthz` on a bare socket took 89 to 94 µs, a read on the same
socket 246 to 289, and through the Go client 318 to 321. So the time is two round trips, each of which wakes sleeping threads,
where PostgreSQL has one. The second is the standby's word that the lease stands (C5). It stays.

Two ways to hide it were not built, since both change the protocol's core:

- Ask the standby when the request arrives, and run the SQL meanwhile. That saves at most the SQL's time, 0.1 ms for a statement.
- Ask only once in a transaction, whose later reads see the same snapshot. That saves about 0.15 ms a statement, but a deposed
  writer would then go on answering, with txids lower than the client may have seen elsewhere.

## Interactive transactions

The Go client's `Transact` now sends `BEGIN IMMEDIATE` with the first statement, as a batch in which that statement runs only
if the `BEGIN` did. Five round trips became four. The first version had a bug, which a review found: if that request was
refused and the caller went on, the second statement began a transaction, which then committed without the first.

## The report

[A build of our own](sqlite-build.md#the-second-look) has since halved it. Before that, it was SQLite's own time: 37% in its sorter and 29% in its virtual machine. PostgreSQL groups by hashing, and
[C would be twice as fast](sqlite-build.md). `BenchmarkReport`, in ms, three runs each in turn:

| | |
|---|---|
| As it is | 36, 44, 51 |
| Without the library's `runtime.Gosched` every 16,000 steps | 34, 37, 42 |
| The same, with a cache, and so a sorter, of 2 MB | 42, 47, 53 |
| The same with 1 MB | 38, 61, 62 |
| The same with 4 MB and `temp_store = memory` | 44, 47, 52 |

We guessed that smaller sorted runs would win, by fitting the CPU's cache. They lost. Stopping the yields means writing to a
private field of the library's, and they also let a neighbour's short request in, so they stay. Profile-guided optimisation gave
36, 54 and 47 ms against 49, 55 and 48.

## Bank feeds

Growing the journal was 12% of all samples. A connection kept 64 KiB of it, and regrew the rest for each feed. Beyond 1 MiB it
made three system calls for each page. Now a scratch file borrows 1 MiB, and keeps its end there even once it has spilled.

## Cursors

The Go client's decoding was the slower end, at 42% of all samples against the writer's 28%. With the usual forms of a value read
directly they are level, at about 0.55 µs for a row of four columns. Neither has a peak.

## The 100 MB transaction

The benchmark made its random bytes inside the timing, which added about 300 ms for every engine and so flattered the ratio. It
no longer does. Base64 was next, and now uses vector instructions. What is left is about 5 ms for each megabyte's request, in turn,
and 270 ms for the upload at the commit.

## Ten times the size

Through the Go client, on `paddock dev` with the data in memory. Each is the range of three runs, in ms.

| | Usual | 10 times | 100 times | The writer's growth at the largest |
|---|---|---|---|---|
| A feed of 500 rows, as a batch | 2.6 to 4.1 | 19 to 28 | 211 to 251 | 66 MB |
| As one `INSERT` | 1.4 to 2.3 | 16 to 22 | Too many parameters | 1 MB |
| As a script that commits each row | 5.2 to 8.0 | 52 to 230 | 527 to 531 | 12 MB |
| With a savepoint for each row | 4.7 to 7.3 | 42 to 60 | 435 to 510 | 6 MB |
| A cursor of 20,000 rows | 9 to 15 | 122 to 131 | 1,083 to 1,241 | 188 MB |
| An `UPDATE` of 20,000 rows | 7.1 to 9.2 | 127 to 161 | 1,226 to 1,383 | 352 MB |
| A transaction of 100 MB (two runs, and one) | 759 to 763 | 7,733 | | 1,331 MB |

Nothing grows faster than its work, apart from one step: the larger `UPDATE`s are [uploaded](large-transactions.md). The growth in
the last three lines is the page cache filling, which the worker's budget bounds. The client's memory stays flat for a cursor.
