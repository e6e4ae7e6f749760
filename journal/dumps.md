# Importing dumps

## The problem

`tenant import` sent a dump to the shell. On a cluster with migrations, the shell refused it, and sent the user to `sqlite3` and back to `tenant import`.

## Where to load it

| Option | Verdict |
|---|---|
| The command creates a tenant, and runs the shell | It isn't whole or nothing, the tenant takes migrations first, and the transaction's limits apply |
| The command makes a file | The API and the Go client would lack it |
| **The worker makes a file, and imports that** | Chosen. It has the sandbox, and everything after the loading is shared with files |

The shell and the worker read scripts with one package, `sqlscript`. Rows that come without a transaction are gathered into one.

## Virtual tables

Python and DB Browser write a virtual table's rows, and then its shadow tables' too. `sqlite3` fails on those. Loading only the rows was our first thought, but they lack their
rowids, and an index without content has none. So at the first row of a shadow table, the virtual table is dropped and declared as `sqlite3`'s own dumps do it.
The shadow's `CREATE TABLE` can't be the signal: `.schema` prints those with no rows, which would leave a broken index.

## Cuts in D1's dumps

They have no transaction and no last line. But D1 writes `sqlite_sequence` after all other tables, and Wrangler's table of migrations has `AUTOINCREMENT`. So a dump with such a table
that ends before `sqlite_sequence` was cut. One made with `--table` lacks it too, so a dump of a single table is let in, and the refusal says how to mark another as whole.
A cut among the indexes and triggers at the end still can't be seen.
