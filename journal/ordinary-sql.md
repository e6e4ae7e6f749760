# Two things that ordinary clients send or can't read

## libSQL's `ALTER COLUMN`

drizzle-kit's Turso dialect writes `ALTER TABLE t ALTER COLUMN "c" TO "c" text NOT NULL DEFAULT 'x'` for every change of a
type, a default or a `NOT NULL`. SQLite has no such statement, so a Drizzle application's second migration failed.

| Option | Trouble |
|---|---|
| Replace the column's text in `sqlite_schema` | The schema then lies: NULLs under `NOT NULL`, text under `integer`. Worse, rows from before an `ADD COLUMN` don't store that column, so a new default silently changes their values. |
| The same, with `UPDATE t SET c = c` before and after | A new type or collation changes index keys, and the indexes of `UNIQUE` and `PRIMARY KEY` can't be dropped meanwhile. |
| The usual rebuild: a new table under another name, then a rename | One copy. But Drizzle writes checks as `CHECK("t"."c" > 0)`, which parse only under the table's own name. |
| Rows into a temporary table, drop, create, and back | **Chosen.** Two copies, but SQLite itself checks and converts every row, and the file doesn't grow. |

It is all the tenant's own SQL, so it keeps to the tenant's limits: a `CHECK` can cost anything. The one privilege is to turn
foreign keys off inside a transaction, or the drop would delete the children.

What SQLite would do silently is refused: `ON CONFLICT REPLACE` dropping or filling rows, a NULL getting a rowid, and a large
integer being rounded. Two facts came only from reading drizzle-kit's output. It never repeats `PRIMARY KEY`, so we keep that. And it
first drops every index of every table, which leaves foreign keys to unique columns uncheckable, so that can't be an error.

## Infinity

JSON has no infinity. We sent `1e999`, and a result that held one failed as a whole in half of the clients. Each candidate was
served by a mock to the real clients:

| Sent as | `@libsql/client` 0.18 | `@tursodatabase/serverless` 1.4 | `libsql` 0.5 | `libsql-client-go`, into a `float64` |
|---|---|---|---|---|
| Float, `1e999`: **chosen** | Infinity | Infinity | Error | Error |
| Float, `null` | Error | null | Error | Error |
| Float, `"Infinity"` | Error | "Infinity" | Error | +Inf |
| Float, the largest finite one | 1.8e308 | 1.8e308 | 1.8e308 | 1.8e308 |
| Text, `"Infinity"`: 0.3.0's choice | "Infinity" | "Infinity" | "Infinity" | +Inf |

Only the last two can be read by all. The largest float is a wrong number that looks right, and would be stored as such. The
text is plainly not a finite amount, and JavaScript's `Number` and Go's `Scan` turn it back. The price is that two clients get a
string where they got a number. An extra field, which all four ignore, let Paddock's own client tell it from real text.

That choice was wrong: [a row that was read and written back changed](bugs/values-change-on-the-way-out.md). We went back to `1e999`, which is right in two clients and an error in the others.
