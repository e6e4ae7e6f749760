# Migrations are declared, and never inferred

## The problem

Migrations led all areas in lost data, with 65 entries. About 18 came from reading other tools' tables: a row that was paired with the wrong file made a tenant skip a step or run it twice, and nobody was asked.
A design review proposed that only the command should read those tables, that a tenant should keep a new record of names, digests and txids, and that this would remove 3,000 of 7,700 lines.

## What counts

Three things add to what a tenant has: a step that its writer runs, an operator's `--has`, and the `libsql_migrations` with which its content came. Another tool's table no longer does.

| Who reads tools' tables | Result |
|---|---|
| The worker, and counts what they show (0.5.0) | It needed rules for early rows, Drizzle's times, diesel's short versions and folders that arrive a file at a time. Each was a guess that could skip a step |
| Only the command | Built, and passed its tests, but see below |
| The command to suggest, and the worker only to hold, with one reader | **Chosen.** A misreading now costs a wrong suggestion or a needless hold. The reader suggests only if the rows are just the first files, so those rules are gone |

With only the command reading, three safeguards went:

- A tenant on which the tool had run the next migration ran it again. `TestATenantThatAToolHasTakenPastAPausedStepIsBehind` failed. The command can't make that check at each `add`, since a query wakes every cold tenant that is due a step.
- A `--has` that 0.5.0 had stored left out the tenants whose tables it could read. It would now have covered them, so it needed a second flag, and an error code by which the command learnt to compare.
- Every tenant that 0.5.0 had counted by such a table had to be held at its next migration, since that table might show more. That is a whole fleet's writes, and it took a scan at each `add` to warn of it.

Those took about 70 lines, and left the first hole. The worker's check takes 30.

**What it costs.** A fleet that switches gives one `--has`, or one release for each tenant if they differ. A template with a tool's table must be made anew. A cold tenant whose table 0.5.0 had yet to read is held after the upgrade.

**What we got wrong.** We took it that a table which counts nothing can't cause a loss. But it must still hold a tenant, and two holds had gone: for [a step that was amended](bugs/amend-reruns-tool-migration.md), and for [a file that was edited](bugs/edited-file-reruns-after-declaration.md), after a tool had run it. Both are back.

## Why there is no new record

A tenant's timeline already has, for each step, its txid, a digest of its name, and a digest of its SQL if that was ever amended. Only the digest of SQL that was never amended is missing.

A record by names would replace the trail and the marks, and the code that counts a tenant anew. But it can't replace them in this release:

- At level 3 the old form must be written, and read back at every opening.
- The old form gives names only for the last 128 changes, and none for a fork or for what 0.4.0 wrote. It has one sum for all the names, and one set for all the versions. Only the group's plan can take those apart, and that may have changed.
- So the new record would have to carry that sum and that set, and every rule about them would stay beside the new ones.

It would gain one case: after an old copy of storage has lost a step, the same name is added with other SQL, and [the tenants that took the first pass for having the second](bugs/lost-migration-passes-for-other-sql.md).
We then asked whether the record could be the only form in memory, with the old one as its encoding.

| Option | A head, with 2,000 migrations | Result |
|---|---|---|
| A name, a digest and a txid for each step | About 60 KB, or 20 KB with digests for names (estimated), in each migration's log record too | A sum can't be decoded into names. Settings are read without a plan, by stores' listings, backups and restores, and the plan may be the very thing that has gone back. So the record needs a first row for "these many, with this sum", which is the trail again |
| The last 128 steps, and sums for the rest | About 2 KB | That is what the timeline is, as each entry differs from the last by one step's digests |
| **A second sum in each standing, of the steps' first SQL** | Under 2,100 bytes, which a test checks | **Chosen.** It takes 70 lines, and converts nothing |

A step from before level 4 adds 0 to the tenant's sum and to the plan's, so the upgrade holds nobody, and no digest is ever taken from the present SQL on a tenant's behalf.
The sum is of the SQL with which a step was added, and the marks go on saying which amendment a tenant took. A sum of the SQL that really ran would change with the plan, so a worker that had yet to hear of an amendment would hold its takers.
`pin` is no part of this. It guards a file's list until the first count, which any record would need.

## The size

The estimate was wrong. All the code that judged tables, lists and versions came to about 1,450 lines. The rest is rollouts, sweeps, groups, the readers of files and 14 commands, none of which infers anything.

| Lines, without tests | 0.5.0 | Now |
|---|---|---|
| Judging a tenant's tables: `evidence.go`, `tools.go` and `repeat.go`, or `locate.go` and `migrationfile/tools.go` | 600 | 363 |
| `migrate suggest` | 0 | 197 |
| The whole area, with this release's new refusals | 7,366 | 7,421 |
