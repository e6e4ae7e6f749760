# Trials of the SQLite library

An independent tester (a model) read `clients/c` against [its manual](../../docs/applications/sqlite-library.md), and used it on real clusters: through the C calls from Python's `ctypes`, from Python's `sqlite3`, and from the `sqlite3` program. A local database of SQLite 3.40 was the oracle. Smaller oddities are in [the leads](../leads/clients.md).

## What was found

| Find | Entry |
|---|---|
| The `sqlite3` program's `.import` ignores a failed `COMMIT` | [A limit](../bugs/sqlite3-import-ignores-failed-commit.md) |
| A write that was too large, inside a transaction, got `OUTCOME_UNKNOWN` | [Fixed](../bugs/library-doubts-refused-write.md) |
| `defer_foreign_keys` before `BEGIN`, `last_insert_rowid()` before any `INSERT`, and the counts after `DROP TABLE` differ from SQLite's. A worker of 0.5.0 refuses `foreign_keys=OFF`. `ATTACH 'paddock:x'` on a local database makes a file | The manual now says so |
| `.ci/run` didn't install `gcc` | It now does |

## What held

| Promise | What was tried |
|---|---|
| A connection answers as SQLite does | Over 15,000 random statements with savepoints, triggers, cascades, conflict clauses and PRAGMAs. After each, the rows, the extended code, `get_autocommit`, `changes`, `total_changes` and `last_insert_rowid` were compared. Runs had 30% of the answers dropped or cut, or moves and sleeps, or workers of 0.5.0. The differences that were examined are the finds, the leads, documented rules, and one code of an `INSERT OR FAIL` that broke both a key and a check |
| A resent request applies once, and a lost transaction is an error | Six connections for 28 s with 10% of the answers dropped, through moves, a sleep, a killed proxy, a writer paused for 9 s and a killed writer. That ran on workers of 0.5.0 behind the new proxy, and the other way round. All 20,539 acknowledged transactions were there once and whole, and none of the 11 that failed was |
| `foreign_keys=OFF` lasts | Nothing cascaded after a sleep, a move, a restore, a restarted proxy, a lost transaction or a proxy of 0.5.0. The setting was still there after 75 s of silence. So were six other PRAGMAs after a lost answer and a sleep |
| A revoked token, or a tenant made anew, commits nothing | Inside and outside a transaction, each statement failed |
| No short answer passes for whole | Answers cut at random places, an error at row 399,999, and lost answers of 100 to 300,000 rows |
| Values survive | Infinities, both zeros, the extreme integers, NUL, and text that isn't UTF-8. Workers of 0.5.0 refuse the last |
| Threads and `fork` | Under the address and undefined-behaviour sanitizers, without the check for leaks: six threads on one connection, four children that wrote and each read the parent's open result of 400,000 rows, a child of an open transaction, and interrupts |
| The program's own function is never replaced by the server's | A quoted name with a comment before its parenthesis, `LIKE`, an aggregate, and a name that isn't ASCII |
| The tests skip without their tools | All skipped with only Go on `PATH`, with and without the tag `long`. Eloquent's passed without the PHP packages that `.ci/run` wouldn't install |

TLS, JDBC, Active Record and speed weren't tried beyond the project's own tests. `.ci/run` wasn't run on a new machine: its packages were resolved by `apt-get -s` against an empty system.

## Beside the other features

A second tester (a model) used Python's `sqlite3` and Django on real clusters, with encrypted tenants but for the roll. It found [a txid that opened the present](../bugs/library-takes-txid-for-lease.md), and [a result that a forked child kept](../bugs/forked-child-keeps-dropped-result.md).

| What held | What was tried |
|---|---|
| A roll loses and repeats nothing | Workers went from 0.5.0 to this release, back and forward, under the library, `/v1/execute` and `POST /`. All 10,587 writes were there once. `foreign_keys=OFF` and `last_insert_rowid()` lasted, though 29 attempts to turn the keys off were refused |
| A session never writes on what it read before a change | Six kinds of session each met a restore, a sleep, a killed writer and an undelete. Django's `atomic()` met a restore, a sleep and a migration. Each transaction failed or kept its snapshot |
| A cursor is whole or fails | 60 MB from a tenant and from its tag, through a restore, a sleep and the end of the worker |
| The older calls apply once, and name their user | 1,108 keyed writes under limited rights, each answered twice, through five killed writers. The feed had the right subject and user for each |
