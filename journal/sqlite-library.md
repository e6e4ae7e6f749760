# A drop-in SQLite library

## The problem

A trial by an independent tester (a model) found that only JavaScript and Go could use Paddock. With PostgreSQL's protocol, every framework failed on the dialect.
A sketch of 98 lines in place of `libsqlite3` ran most of five frameworks, but had no TLS, retries or locks, lost NULs, and left most entry points acting on an empty local database.

[A later entry](library-failures.md) changes when it describes a statement, and takes large results whole again.

## How it takes SQLite's place

| Option | Outcome |
|---|---|
| Preload a library with another name, and find the real one with `RTLD_NEXT` | Not built. PHP loads its extensions with `RTLD_DEEPBIND`, which passes a preloaded name by. An entry point of a later SQLite would also reach a tenant's handle unnoticed |
| The same soname, in front of a patched copy of the system's library | The sketch. SQLite's own calls, 436 relocations, come back to us, and the copy is made on each machine |
| **The same soname, with `libsqlite3.a` linked in and its names changed by `objcopy`** | Chosen. It exports every public name of Debian's library. The build fails if one takes a handle and is neither defined nor listed in `shadowed.txt`. The cost: local files get the SQLite of the build, 3.40.1, and its security fixes need a rebuild |

A tenant's handle is a real database in memory, the shadow. A statement's handle is `VALUES (?), (:a), ...` on it, and the current row is bound to `SELECT ?, ?, ...`. So numbering, binding, conversions, errors and the mutex are SQLite's own.
The shadow's authorizer denies all other SQL, which stops extensions too, since they get SQLite's functions and not ours.

`acme.paddock`, the sketch's name, was dropped: without the library it makes a local file. `paddock://HOST/acme` then names a folder that doesn't exist.

## Round trips

Describing each statement at `prepare` doubles the round trips of any driver that doesn't cache statements. So a small scanner finds the parameters and the end, and the fuzzer compares it with SQLite.
With no check at all, the shell's `.import` would take a missing table for one with no columns. So every `SELECT` without parameters was described, and now only `SELECT * FROM t` is.

JDBC's driver and Ruby's ask for the columns before the first step. A connection now remembers those of 256 queries, so it asks once for each text. Running the query at that call was rejected, since its step may come much later.
A query with a `*` isn't remembered: a new column would fail it once on each connection, and a driver that had been told the old names would otherwise misread its rows. Without one, only a renamed rowid, a name's case or a declared type can change. That gives `SQLITE_SCHEMA`.

At first every statement was a cursor, which has no limit on its result. But a cursor leaves the event loop and the shared connection, at the proxy and at the worker, and that took over half of a point read's time.
So a statement is now a pipeline, and only a query that passes `result_bytes` is sent again as a cursor. That wastes about 0.2 s on such a query.
A field that kept a transaction through `RESPONSE_TOO_LARGE` was built and dropped: no cursor streams in the write turn anyway.

A plain `BEGIN` travels with the next statement. `BEGIN IMMEDIATE` doesn't, since a program may count on having the turn when that returns. `psycopg` also gives `BEGIN` a round trip.

## Large results

At first, the first step took any result whole, into a file beyond 1 MiB, so that a resend was always possible. A gigabyte then took seconds to give its first row, needed that much disk, and couldn't be abandoned.
Now a cursor's rows are handed out as they come. The spool stays as a queue, for another statement that needs the connection, and for a slow reader, which takes 4 MiB ahead at most once a second so that the server doesn't give it up. One row every 5 s for 80 s read on to its end.
With rows of 1 KB, through the proxy on a busy machine, one run each:

| Result | Whole: first row, last row | Streamed | The process's memory |
|---|---|---|---|
| 10 MB, which is still taken whole | 0.17 s, 0.19 | 0.23, 0.25 | 21 and 22 MiB |
| 100 MB | 1.05, 1.27 | 0.15, 0.73 | The same |
| 1 GB | 8.2, 9.6 | 0.13, 6.1 | The same |

The price is that a failover ends such a result with an error. To run it again, compare a digest of the rows so far and go on would often work, and wasn't built.
Nor was a pipeline that turns into a cursor at the server, which would save the first try. A low limit for that try was rejected: a slow sort with a megabyte of rows would then run twice.

## Libraries

libcurl connects, and does TLS. It also did HTTP, until [that proved a third of the client's CPU](#speed). Debian 12 has no maintained parser of responses by itself, so `response.c` finds their ends, and is fuzzed. JSON is YAJL's, whose last release is old, though Debian maintains it. It alone of Debian 12's C parsers hands over a number's text and a string's length. By their documentation, Jansson refuses `1e999`,
json-c takes `-0` for an integer, and cJSON ends a string at a NUL. None of those was tried. yyjson would do, once Debian's stable release has it.

## What the frameworks taught

- JDBC's driver runs `BEGIN; COMMIT` after each statement in autocommit. A failover between those two would report a committed write as failed. So a plain `BEGIN` waits for the next statement, and an empty transaction is never sent.
- Laravel runs a statement again if its error says "reset by peer". So an unknown outcome never quotes its cause. Both of these were found by reading, not by a failing run.
- SQLAlchemy defines `floor`, and the shell defines `decimal_sum`. The server has both, but can't know that they mean the same. So a call of any name that the program has defined is refused, unless `server_functions` declares it.
- Active Record reads the schema with strings in double quotes. That was first an option of the connection, since a tenant's setting makes a misspelt column a string for all its clients. But it served no other client, and took every query of its connection out of the cache. It is now a tenant's or a group's setting, still only for queries, so no such string is stored. Only a query that fails without it is prepared under it.
- Django needs [its functions on the server](django.md).

Wrong guesses: that `sqlite3_column_name` takes a NULL statement, as its neighbours do; and that the shadow's statements are compiled only once. Redefining a collation expires them, and the authorizer then denied our own SQL.

## libSQL's older calls

`/v1/execute`, `/v1/batch` and `POST /` are rewritten as pipelines in the HTTP server that workers and the proxy share, so nothing behind it knows them. Both real clients were built from their sources and tried by hand, since neither Debian nor conda-forge has them.

| Client | Tried | Outcome |
|---|---|---|
| Python's `libsql-client` 0.3.1 | Extreme values, named arguments, a lone `BEGIN` or PRAGMA, two statements in one, batches that fail at a step or at `COMMIT` | No silent fault but that `-0.0` reads as `0.0`. It is served |
| DBeaver's JDBC driver | Values, a statement that is run twice, counts, metadata, transactions | It stores a blob's address, and gives stale rows. So it is refused until an operator allows it |

## Other projects' tests

CI runs both from their packages, on a local database and on a tenant. `suites_test.go` has the reason for each that fails only on a tenant.

| Suite | Pass on a tenant | Fail |
|---|---|---|
| CPython 3.9's tests of `sqlite3`, under Python 3.11 | 227 | 69. 18 fail locally too, being for 3.9. 46 need backups, or the program's own functions, collations or authorizer. Three go on after `OR ROLLBACK`, and two expect `SQLITE_BUSY` where writers queue |
| SQLAlchemy 2.0's dialect suite | 753 | 27. 20 fail locally too. Four have a foreign key that only works while keys are off, and three ask for `READ UNCOMMITTED` |

Debian 12 and conda-forge strip those tests from CPython, but Debian's `pypy3-lib-testsuite` has them. Python 3.11.7's own were run once, by hand: of 436, 120 failed, for the same reasons and for blobs and serializing.

## Speed

`clients/c/test/testdata/speed.py` times one call after another, from Python 3.13 on loopback, with a cluster of `paddock dev` and PostgreSQL 18 on the same 12 cores.
Other work shared those cores' caches and the disk, so the figures are noisy. Each is the middle of three rounds' medians, with the other two. The transaction is SQLAlchemy's, of eight statements.

| | A point read, µs | A transaction, ms |
|---|---|---|
| Through the proxy, as cursors | 1,420 (1,220 to 1,510) | 20.0 (18.7 to 23.9) |
| **Through the proxy, as pipelines** | 370 (340 to 480) | 10.5 (9.0 to 11.4) |
| At the writer, as cursors | 650 (610 to 780) | 16.9 (10.9 to 17.8) |
| **At the writer, as pipelines and with a read lease** | 420 (360 to 460) | 8.3 (7.8 to 11.7) |
| `psycopg`, with a synchronous standby | 140 (120 to 150) | 7.2 (6.5 to 10.0) |
| `psycopg`, with none | 150 (140 to 150) | 6.9 (4.3 to 7.1) |

The rounds of pipelines and of `psycopg` took turns, and those of cursors came just before. Python itself took about 5 ms of each transaction. The lease's share wasn't measured by itself, and nothing was lent, since no standby was nearer than the writer.

The library's own share was then about 170,000 instructions a statement, of which libcurl took 115,000, with five calls of `poll`. So it now writes its requests and frames the answers itself, in four system calls.
These rounds were made likewise, with `psycopg`'s C extension and a synchronous standby.

| | A point read, µs | The client's CPU for it | A transaction, ms |
|---|---|---|---|
| Through the proxy, by libcurl's transfers | 305 (296 to 332) | 100 (96 to 116) | 13.2 (10.2 to 14.4) |
| **Through the proxy, now** | 289 (264 to 292) | 75 (67 to 77) | 11.1 (10.3 to 12.3) |
| At the writer, by libcurl's transfers | 318 (286 to 322) | 109 (100 to 110) | 11.1 (10.5 to 11.7) |
| **At the writer, now** | 264 (252 to 273) | 69 (67 to 71) | 9.4 (7.4 to 10.4) |
| `psycopg`, in all six rounds | 128 (113 to 135) | 68 (59 to 71) | 7.8 (6.9 to 8.5) |

**The goal of matching PostgreSQL is still missed, and no longer because of the library,** whose CPU is now `psycopg`'s. A read there is one exchange between two sleeping processes, which is nearly all of its 128 µs.
Ours has two in a row: with the writer, and the writer's with a standby, to learn that its lease stands. Only a read that trusts a clock could skip the second, and [reads don't](confirming-reads.md).
