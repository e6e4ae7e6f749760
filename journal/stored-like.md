# One meaning for LIKE in an index

## The problem

`PRAGMA case_sensitive_like` belongs to a stream, but an index belongs to all of them. Two streams that differ [break it](bugs/like-setting-breaks-index.md), with no upgrade in sight.
And a [repair](dialects.md) can't tell a wrong entry from one that the other setting explains. It had grown 250 lines of guesses for that, and [was still wrong](bugs/like-hides-missing-index-entry.md).

## The options

| Way | Verdict |
|---|---|
| Make the setting the tenant's | Each change would need a rebuild, and a file doesn't say which setting it was written with |
| Compute an index's `LIKE` one way, and a query's the other | The planner takes the two for one expression, and would answer from the index. It needs more hooks in SQLite, on every plan's path |
| Refuse the PRAGMA everywhere | It would break applications that have no such index |
| **Refuse a stream with the setting on, while the schema stores a `LIKE`** | Chosen. It costs other streams one test of a bit, and `GLOB` does what those applications want |

Queries are refused too, since a plan drops a term that a partial index's condition repeats.

## The tenants that 0.5.0 has checked

They may have such an index wrong, under a stamp that says that all is well. So level 4 has a new stamp. Content with the old one is stale only if it has an index with `LIKE`, and only those indexes are doubted meanwhile.
All other tenants take the new stamp with their next commit. `REINDEX` as a step of the upgrade would have missed history, backups and templates.

The refusal goes by the present level, and the stamp by the level at which the transaction began. So nothing that was written under the old rule gets the new stamp, and nothing is written under it once a repair has begun.
A file with the new stamp proves no level, since it may be an import. Level 3 takes it as sound, and writes the old stamp.

Level 3 keeps 0.5.0's guesses, which are now all in one file. Rebuilding by the new rule there would break an application that may still turn the setting on.

## A wrong guess

The first patch took any `like` in an index's text for the operator. That would have refused every index on a table named `"Like"`, as Prisma makes them.
