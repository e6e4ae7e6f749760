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

| Rule | Trouble |
|---|---|
| Only at an import | Fleets import first and add their folder later |
| Until Paddock's first step, and never read afterwards | One index that was added with Paddock before the switch would make a tool's whole folder run again |
| Until the first step. Afterwards a tool's row for the next step holds the tenant | **Chosen** |

`add` sends a folder one file at a time, and open tenants look after each. So a row that matches nothing is normal for a moment. It is a doubt only when a step is about to run, and the hold ends by itself
if a later file explains it. It doesn't end when the table goes, since `prisma db push` would otherwise release a tenant.

A tool's table that matches nothing holds nobody, or a fleet that adds only its new files would be held whole. The exception is a next step that looks like that tool's file: it has the tool's mark, a date, or Drizzle's `0000_`.

## What it costs

- Settings have version 3, and the log a new kind of record. Ordinary commits are as they were, and a migration takes one record where it took two.
- Tenants are held that used to run: those with a dirty, unfinished or unmatched row.
- Of what earlier releases stored, only the last eight steps' txids are known. Other content from before the upgrade needs `--has` if its list is short.

## Wrong guesses

- That the history alone makes a restore safe. An operator who converts a tenant by hand, and then says `--has`, leaves a stretch of commits that have more than their count. Nobody knows where it begins, so a skip or a `--has` marks all earlier entries as unsure.
- That the hold after a skip belongs to the tenant. The property test restored to a moment within one, released it, and ran two steps again. The doubt is the content's.
- That golang-migrate's number covers all lower ones until its own file arrives. A fleet that starts again from 1 would then never run anything.
