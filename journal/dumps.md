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

Two runs each, in milliseconds, on a busy machine with the whole cluster on it:

| Import | 2,000 rows, 0.3.0 | Now | A million rows (97 MB), 0.3.0 | Now |
|---|---|---|---|---|
| A file from `sqlite3` 3.40 | 68, 84 | 75, 72 | 1,086, 1,188 | 1,107, 1,085 |
| With an index on a float's text | Refused | 71, 84 | Refused | 3,939, 4,180 |
| Its dump, through the shell | 148, 138 | 133, 163 | 18,766 (one run) | Not run |
| Its dump, imported | Refused | 87, 83 | Refused | 13,097, 11,718 |
| Gzipped | | | Refused | 12,884, 12,383 |

`sqlite3` loads the large dump into memory in 4.6 s. The loader alone takes 8 s: a third is SQLite preparing each `INSERT`, a quarter running them, and a sixth our splitter.
It peaked at 76 MB while it built an index, and at 37 MB for a dump of 373 MB without one.
Binding the values to one prepared statement might halve it, but would take a second parser of literals, which must round as SQLite's does.

## Virtual tables

Python and DB Browser write a virtual table's rows, and then its shadow tables' too. `sqlite3` fails on those. Loading only the rows was our first thought, but they lack their
rowids, and an index without content has none. So at the first row of a shadow table, the virtual table is dropped and declared as `sqlite3`'s own dumps do it.
The shadow's `CREATE TABLE` can't be the signal: `.schema` prints those with no rows, which would leave a broken index.

## Cuts in D1's dumps

They have no transaction and no last line. But D1 writes `sqlite_sequence` after all other tables, and Wrangler's table of migrations has `AUTOINCREMENT`. So a dump with such a table
that ends before `sqlite_sequence` was cut. One made with `--table` lacks it too, so a dump of a single table is let in, and the refusal says how to mark another as whole.

That left most cuts unseen, and no rule can see them all: a dump that is cut between two statements is, byte for byte, the whole dump of a smaller database. So the user must [declare the end](bugs/cut-d1-dump-loads.md).

## An independent test

A tester (a model) compared about 50 dumps and scripts with what `sqlite3` makes of them, through the import and the shell. The mender was the weak part: see [its bug](bugs/dump-loses-table-named-like-a-shadow.md).

These held: rollbacks of 30 MB inside a dump; `ATTACH`, `VACUUM INTO`, extensions and dot commands, which are refused; a cut upload and a killed worker, which create nothing;
two resends at once, of which one wins; 300 MB of gzipped blanks; CRLF, BOM and UTF-16; and restoring 0.3.0's backups of ten odd tenants, with FTS4 and missing functions.

The tests that had been changed for dumps are as strict as before, but for `FuzzReceive`, which had stopped comparing bytes 20 to 47 of the header. It compares them again.

Two things stay as they are:

- The shell could turn foreign keys off for any script on an empty tenant. But then a seed script with a wrong key would load where it now fails, so only known dumps get that.
- A worker sees that a client has gone only when it reads. A statement that never ends, with more of the dump behind it, therefore runs for its 30 minutes. It takes turns with other work, and needs the right to create tenants.
