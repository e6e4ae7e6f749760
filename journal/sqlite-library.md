# A drop-in SQLite library

## The problem

A trial by an independent tester (a model) found that only JavaScript and Go could use Paddock. With PostgreSQL's protocol, every framework failed on the dialect.
A sketch of 98 lines in place of `libsqlite3` ran most of five frameworks, but had no TLS, retries or locks, lost NULs, and left most entry points acting on an empty local database.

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
With no check at all, the shell's `.import` would take a missing table for one with no columns. So a `SELECT` without parameters is still described. That takes a second round trip, as do drivers that ask for columns before the first step, such as JDBC's and Ruby's.

Every statement is a cursor, so there is one parser, and no limit on a result. The first step takes all of it, into a file beyond 1 MiB. Handing out rows as they arrive would give the first sooner,
but a resend would then be impossible after the first row, and any other statement on the connection would have to drain the rest anyway. Reading 100 MB adds under 16 MiB.

## Libraries

libcurl does HTTP and TLS. JSON is YAJL's, whose last release is old, though Debian maintains it. It alone of Debian 12's C parsers hands over a number's text and a string's length. By their documentation, Jansson refuses `1e999`,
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

These were run once, by hand. CI doesn't run them.

| Suite | On a local database, through the library | On a tenant |
|---|---|---|
| Python 3.11.7's `test_sqlite3`, with a new tenant for each `:memory:` | All 436 pass or skip | 120 fail. 114 need what is refused: blobs (38), the program's own functions, collations or authorizer (66), backups and serializing (9), or `fts4` (1). Three go on after `OR ROLLBACK` without a `ROLLBACK`. One sets the limit on a function's arguments, one was the harness's fault, and one showed a bug with a lowered limit on parameters, since fixed |
| SQLAlchemy 2.0.51's dialect suite, with its default requirements less `schemas` | 633 pass, and 60 fail, since those requirements aren't SQLite's | 636 pass. Each of the 57 that fail also fails locally |

Neither Debian 12's nor conda-forge's Python package was found to have `test_sqlite3`.

## Speed

Python 3.13 on loopback, straight to the writer of a `paddock dev` cluster. These are the medians of three rounds. The machine was crowded, with a load of 40 to 70 on 32 cores, so each hop between processes waited for a core. They need measuring again on a quiet one.

| | The library | `psycopg` on PostgreSQL 18, with no replica |
|---|---|---|
| A point read | 1,940 to 2,010 µs, with 290 to 320 µs of the client's CPU | 56 to 113 µs, with 48 to 79 µs |
| SQLAlchemy reads and updates a row | 11.7 to 13.1 ms | 3.1 to 3.6 ms |

So the goal of matching PostgreSQL is missed. The same read from a bare socket took 1,750 to 2,090 µs as a cursor and 1,540 to 1,860 µs as a pipeline, so the time is the server's, where a standby confirms each read. The library adds about 90 µs of CPU.
