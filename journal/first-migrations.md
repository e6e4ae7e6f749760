# A group's first migrations

Three rounds of bugs ran migrations twice, mostly because Paddock inferred what a database has. The last inference was that a database with no known list has none. This is about whom to doubt instead, and how an operator ends the doubt.

## Whom to doubt

| Option | Why not, or what it costs |
|---|---|
| Read more tools' tables | The next tool, or a renamed table, brings the bug back |
| Every tenant that has tables and counts no migration | The usual way to begin is to make tables with SQL, and to add a first migration later. Each such deploy would fail |
| Imports, by a mark in their progress (chosen) | Release 0.4.0 left no mark, and SQL that doesn't open as a dump does gets none |

The mark is two spare bits of a standing's flags, so forks, undeletes and restores carry it. It waits for level 3, since 0.4.0 would drop it.

For tenants with no mark, a table that is named like a list is a sign. An operator's `--has NAME` on the first `add` is a sign too: it says that these migrations have been run before, so any tenant with tables may have them.
A sign is a guess, so it only ever holds a tenant.

That still left [tenants with no sign](bugs/dump-loaded-as-sql-reruns-first-migration.md). So a dump now leaves the mark of an import. It is also a sign to have a table that the first migration creates, or tables that no write has made, unless the first migration is its own proof. One that creates a table or adds a column fails on a database that has it, provided that no migration drops or renames anything. The rule reads the SQL's text, and errs towards doubt.

## Whom an answer covers

At first the answer covered whichever tenant showed a sign, at any later time, and [some skipped migrations](bugs/has-skips-migration-of-unnamed-tenant.md). Now `add --has` looks too, and sorts the tenants in doubt by their sign. It refuses if it finds several kinds, or none. It stores the ids of the unmarked tenants that it saw.
`--has none` stores the sign instead, so that a large fleet with a table such as `invoice_changelog` needs one answer.

## How to end the doubt

The answer is stored in the plan, in the same revision as the migrations, and each writer applies it. Releasing the tenants one by one from the command would wake them all, miss the deleted ones, and could stop halfway.
It needs level 3, since a worker of 0.4.0 would drop the field, and run the migrations.

The look before `add` is bounded to a few seconds. From level 3 it is only an early warning, since the writer holds a tenant in any case. Before that level an incomplete look refuses.

A wrong guess: at first, any row in `libsql_migrations` kept the answer from applying. But Paddock itself lists a later migration that a tool's baseline shows, so a tenant that had been held once was never settled.

## Every tenant with tables, after all

The signs never ended: dumps in new spellings, old imports, tables filled by hand. Two tenants with the same bytes can need opposite answers, so 0.6.0 takes the second option above, and asks. [The bug's entry](bugs/dump-loaded-as-sql-reruns-first-migration.md) has the cost.
