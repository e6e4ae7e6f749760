# Everyday SQL beside plain SQLite

An independent tester (a model) sent generated scripts to real clusters, from dce60b78 to 2b12ab87, and compared each answer and the final tables with plain SQLite's.
They had triggers, upserts, `RETURNING`, views, generated columns, foreign keys, FTS5, R\*Tree, JSON, savepoints, PRAGMAs, temporary tables, schema changes and values at the edges of each type.
Most runs compared with `ncruces/go-sqlite3`, which has Paddock's version of SQLite and shares its translation to Go. Functions, sorts and dumps were compared with 3.53.4 in C.

It found [inexact math functions](../bugs/math-functions-are-inexact.md), and no lost or doubled write.

## What held

| Tried | Size |
|---|---|
| Pipelines, batches, sequences, cursors and stored SQL, on three streams, through workers and the proxy | Over 600,000 statements. 265,000 of them ran under 40 kills, stops and pauses, and 700 requests to move or sleep |
| The Go client, `database/sql`, and `@libsql/client` with `retryingFetch` or the proxy | 29,250 calls under 20 such faults, and 900 requests to move or sleep. Savepoints had quoted names |
| Concurrent and deferred transactions that rows and schema changes overtook, replayed in commit order | 8,361 commits, with explicit rowids |
| Dumps of `sqlite3` 3.40 and 3.53 and of Python through the shell, with large blobs, CRs and strings in double quotes | About 360 |
| Sorts of integers and text, up to 150,000 rows | 8 kinds of key in 6 orders |

## Seen, and not followed up

- The shell still lets a comment inside a `CREATE` take the CR-ended lines after it, unless it is on the first line. A partial index so lost its `WHERE`, later statements were skipped, and the shell exited 0. It takes mixed line ends, and `sqlite3` does the same.
- `Transact` runs `fn` again for all of `RetryFor` if that ignores the error of an `OR ROLLBACK`. Nothing is applied.
- `changes()` and `total_changes()` sometimes differ in tenants with FTS5, probably since it flushes at other moments.
  Tried later beside the same version of SQLite, with savepoints, triggers, neighbours and moves: no difference in 800 scripts of 20 statements.
- A concurrent transaction once committed after a query of it had failed to compile, on a column that another had added by then.
  Of 41 orders and forms that were tried later, only one did so: that query was the transaction's only statement. It wrote nothing, and so counts as of its snapshot.
- `ALTER COLUMN` on an `AUTOINCREMENT` table that never had a row seems to leave a row with 0 in `sqlite_sequence`.
- With keys on, `DROP TABLE` can succeed where SQLite reports a "foreign key mismatch".
  That repeats, and stays. SQLite meets the error in compiling a key's action, and [a drop runs none here](../../docs/applications/sql.md#dropping-and-rebuilding-a-table). Without an action it ignores the mismatch too.
- One of 15 spellings of a PRAGMA's Boolean turned it on, where 3.53.4 turned it off.
- Six sorts of 400,000 rows with `LIMIT -1` used up a request's 30 s, on an overloaded machine.

## Not tried

- Partitions and disk faults, generated rowids in concurrent transactions that overlap, and the shell's prompt.
- Whether workers on different processors give the same `exp` or `pow`. If not, an index on one would disagree with its table after a move.
- The import of a file over 256 MiB with such an index, which `quick_check` would let in.
