# The count of migrations

## The problem

Testers found sixteen ways to make a migration run twice or never, with no fault. All had one cause. A tenant's level was worked out again and again from tables
that its own SQL, a restore or another tool can change. [The release before](migrations.md) had mended four such cases one at a time, by adding a count that the list could raise and that a restore threw away.

## The choice

The count is the only truth, and it describes content, not a tenant. So it commits in the record that has the migration's pages, and has a timeline by txid. Whatever takes content from a txid takes the count from there.

| Where to keep the history | Trouble |
|---|---|
| In the log's spans, with the pages | A rollback must find each cold tenant's commit without reading files. Spans leave out records that change no page |
| In a section of the checkpoint | Likewise |
| In the settings, and so in the head | **Chosen.** About four bytes for each change, and at most 128 changes. Before the first entry, a release needs `--has` |

A checkpoint must now read the settings under the log's lock. Otherwise its head could have the count of a migration whose pages it lacks, and that then never commits.

Files leave the cluster, so the list must still speak for them. An export used to mend it in the tenant, which can't reach the past, races with the tenant's SQL, and is impossible in a backup.
Now SQLite edits an overlay of the snapshot. It makes a new table rather than write to the old one, whose triggers could change the copy's books.

## When tables count

Since 0.6.0, [other tools' tables never count](declared-migrations.md).

| Rule | Trouble |
|---|---|
| Only at an import | Fleets import first and add their folder later |
| Until Paddock's first step, and never read afterwards | One index that was added with Paddock before the switch would make a tool's whole folder run again |
| Until the first step. Afterwards a tool's row for the next step holds the tenant | **Chosen** |

`add` sends a folder one file at a time, and open tenants look after each. So a row that matches nothing is normal for a moment. It is a doubt only when a step is about to run, and the hold ends by itself
if a later file explains it. It doesn't end when the table goes, since `prisma db push` would otherwise release a tenant.

A tool's table that matches nothing holds nobody, or a fleet that adds only its new files would be held whole. The exception is a next step that looks like that tool's file: it has the tool's mark, a date, or Drizzle's `0000_`.

The list itself counts only as it came with the file: [a tenant's first write pins it](bugs/early-list-row-skips-migration.md).

## What it costs

- Settings have version 3, and the log a new kind of record. Ordinary commits are as they were, and a migration takes one record where it took two.
- Tenants are held that used to run: those with a dirty, unfinished or unmatched row.
- Of what earlier releases stored, only the last eight steps' txids are known. Other content from before the upgrade needs `--has` if its list is short.

## Wrong guesses

- That the history alone makes a restore safe. An operator who converts a tenant by hand, and then says `--has`, leaves a stretch of commits that have more than their count. Nobody knows where it begins, so a skip or a `--has` marks all earlier entries as unsure.
- That the hold after a skip belongs to the tenant. The property test restored to a moment within one, released it, and ran two steps again. The doubt is the content's.
- That golang-migrate's number covers all lower ones until its own file arrives. A fleet that starts again from 1 would then never run anything.

## An independent review

An independent tester (a model) judged the tests that changed with the count.

| Test | Verdict |
|---|---|
| `list_test.go` | Rightly replaced, and stricter: each earlier case stays or has a successor, and the property test has more seeds and actions. A dirty or unmatched row now holds the tenant, as the changelog says. Its `catchUp` counts a step even if no page changed, which a writer didn't, so it hid [a loop](bugs/idle-migration-loops-for-ever.md) |
| "Drizzle, only new files", in `evidence_test.go` | Too lax. It expects a step to run though its hash is in the table, and [that rule ran files twice](bugs/drizzle-row-ignored-by-number.md) |
| `progress_test.go` | Stricter: it wants exact txids where it wanted none. A plain release of content from before the first step is now rightly allowed, since that count is certain |
| `stuck_test.go` | As strict, with two more cases |
| `e2e/rollout_test.go` | As strict. A migration is one record, so the count of later commits is 2 |
| `TestAMigrationOutlastsTheIdleTime` | Sound. With `isIdle` ignoring `working`, it failed 3 of 3 times. It no longer checks directly that the tenant sleeps |
| `TestAForkOutlastsItsSourcesIdleTime` | **It doesn't show its fix.** It passed 3 of 3 times with that change, and 2 of 2 with the `dozing` gate off too |
| A skipper from 0.1.0 is `unclear` | Right, and in the changelog. With real data from 0.1.0, one whose head lagged was held, and `--has` then ran just the missing step. A cold one wasn't held, which no test on the archives shows |

Random restores, forks, exports, undeletes, backups, rollbacks, spoilt lists and kills found nothing in the count itself, in eight runs, five of which began on an earlier release.
Nor did 63 migrations under 13,000 keyed writes, 292 forks, and 19 kills and pauses. All four finds were at its edges: the two above,
[writes after a release](bugs/released-import-takes-writes-too-soon.md), and [early rows](bugs/earlier-rows-hold-tenants.md).
