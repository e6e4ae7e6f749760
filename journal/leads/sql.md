# Leads in SQL and transactions

These are suspicions and oddities that are still open. None is known to lose data. [The trials](../trials/sql.md) have what held.

## Seen

- A tenant that was at its limit of 2 MB deleted all its rows and vacuumed, and FTS5 still held 1.6 MB. `optimize` would free that, but it is an `INSERT`, and got `SQLITE_FULL`.
- A deletion at the limit fails at `COMMIT` if its transaction also has an `UPDATE` that needs no room.
- A rename is refused after another stream's lone `legacy_alter_table=ON`, even if its own stream has just turned that off. This was seen before the rules for lone PRAGMAs last changed.
- `json_each("[1]")` in a trigger's `UPDATE … FROM` keeps any column from being dropped or renamed. It was seen once, in an imported schema, and a later try didn't show it.
- A trigger with `SELECT "debit" FROM (SELECT (new."debit"))`, or with a `COLLATE` or a `FROM "debit"` there, is refused for a missing column. An `AS` avoids that.
- One resend of a write in an open concurrent transaction got `STREAM_EXPIRED`, with no fault but a very busy machine. The same steps then passed 400 times.
- With `--memory` of 128 to 256 MiB, small transactions now and then got 429 for their share of the writer's memory, with only three or four open.
- Cursors share their tenant's `memory_bytes`, so one of 40 with rows of 5 MB can end with `SQLITE_NOMEM`. In one run of four, 5 of 40 with rows of 2 MB failed on a worker of 1 GiB, and their errors weren't kept.
- `ALTER COLUMN` is needlessly refused if a trigger that fills a search index has `EXISTS (SELECT t.* ...)` or `DISTINCT *`.
- While a worker fails, a read of a tag that doesn't exist may get 504 through the proxy, in place of `OUT_OF_RANGE`. That was seen four times, and once for a request that its token didn't allow.

## Only read

- Compiling a statement reads statistics from pages, so a pause of storage there may count against `sql_time_ms`.
- A stream that is held only for a resend doesn't count towards the limit of 256, so a tenant may have 264. Their memory is counted.
- A checkpoint drops merged sections of receipts just before the book of receipts hears of it, so a keyed request may fail one attempt. It never runs twice for that, as `TestAKeyWhoseSectionHasJustGoneNeverRunsAgain` shows.
- A cursor that waited long for its writer has as little as 250 ms for each later proof of the lease.
