# Where a fix keeps its key

## The problem

[A fix's key](queries.md) was a row of `libsql_fixes`, which only the transaction that created it could change. That gave two bugs.
[Prisma's push tried to drop the table](bugs/prisma-push-fails-after-fix.md), and stopped partway. And [an application could create it](bugs/application-invents-fix-keys.md) beside rows that had never had the fix.

The two ways to be wrong aren't equal. A false key leaves rows as they were. A lost key lets a rerun multiply amounts a second time.

## What tools leave alone

We read this in the programs themselves.

| Tool | Spares tables named | Views that it doesn't know |
|---|---|---|
| Prisma 6.19 | `_cf_` and a capital, `d1_migrations`, `sqlite_sequence`, and `sqlite_stat1` to `4` | Not looked into |
| drizzle-kit 0.31 | `_cf_*`, `_litestream_*`, `libsql_*`, `sqlite_*` | Lists them, whatever their names |
| Atlas 0.38 and 1.4 | `libsql_*`, `sqlite_*` | Not looked into |

## The options

All but the last were weighed on paper.

| Option | Trouble |
|---|---|
| Keep keys beside the file, as receipts and the count of migrations are, and write the table only into exports | The log, heads, history and backups would all need a new format, for a set that never shrinks. A dump that is made through SQL, or from a replica, would have fixed rows and no keys |
| Hide the table from applications' reads of `sqlite_schema` | Tools that dump find tables just as tools that compare do, so those dumps would lose their keys too, with no error |
| `sqlite_fixes`, which SQLite itself would guard | Prisma doesn't spare it, and `.dump` leaves it out |
| The obsolete `sqlite_stat2`, which all three spare | Plain SQLite refuses to create it, so no dump could carry it |
| A view with the keys in its text | drizzle-kit sees it. Each tenant's counts would give it [a schema of its own](statements.md) |
| Know Prisma's listing by its text | A guess about a client would change an answer |
| Report a drop, and do nothing | Prisma would want `--accept-data-loss` at every push, which teaches people to give it |
| Only rename the table to `_cf_…` | Atlas gets the bug that Prisma had |
| **That name, and a drop moves the keys to the other of the two names** | **Chosen** |

A drop does what it says, since the table of that name is gone. The tool that asked spares the other name, so it asks only once. Level 1 must go on writing `libsql_fixes`, so both names had to be read anyway.
The admin token's drop is a move too. It was real at first, but then Atlas with that token would have erased keys that the old name had kept safe.

The costs are a prefix that is Cloudflare's, and about 60 more lines. We had hoped for a design that removes code, and each one that did could lose a key.

## What a dump does

It carries the keys, because it carries the rows that the fixes changed. Refusing keys to all but imports and the admin token would have been the least code. But an application that copies a tenant through SQL would then break at the operator's first fix,
and its author would mend that by leaving the keys out.

So the rule goes by a fact: a transaction may bring keys if it found no tables when it began to create some. Then the keys and all the rows have one source. An application can still write such a dump by hand, as it can undo any fix with an `UPDATE`.

## Checked

Each tool had a tenant's own token, on a cluster of real processes. After every row of this table, the fix reported that the tenant had it already.

| After a fix | Result |
|---|---|
| `prisma db push` 6.19.3 adds a column, on a tenant and on its branch | No warning, and no flag needed. The fix wasn't run again on the branch |
| The same where the table has its old name | It asks for `--accept-data-loss` once, and succeeds. The next push finds nothing to do |
| `drizzle-kit push` 0.31.11 adds a column | No question |
| Atlas 0.38, as a library, inspects, compares and applies | It drops the table once, and succeeds. The next run finds nothing to do |
| An export's dump by `sqlite3` is imported. It and Python's are loaded into empty tenants | All load |

A cluster also went from b26b9e85 to this build, back, and on to level 2, with a full stop each time. At every stage each tenant had each fix once.

## Wrong guesses

- That every tool spares `sqlite_*`. Prisma has a list of five.
- That guarding `CREATE TABLE` guards the name. SQLite's authorizer isn't told the new name in `ALTER TABLE … RENAME`.
