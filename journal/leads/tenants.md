# Leads in migrations, restores and backups

These are suspicions and oddities that are still open. Most would hold a tenant or fail a command needlessly.

## Migrations

These were seen:

- A tenant of 0.2.0 whose list has a row that is none of the migrations is held as `unclear` at the first migration after the upgrade, and `release-all` refuses it. There was no control.
- A migration that rebuilds a parent is blamed for old orphans if it first renames their table or column, rolls back to an early savepoint, or runs `ALTER COLUMN` after the drop. It fails, and harms nothing.
- Three migrations at once on a worker with 600 MiB free all failed for lack of room, and needed `migrate retry`. Whether each fits alone wasn't tried.
- With tenants of 20 MB, slow disks and restarts, one worker's open tenants were two migrations behind for over 15 s. `add` rightly said that they waited.

These were only read:

- From level 4, two exports of one commit can differ in the times of their rows `(version of NAME ...)`.
- An import whose `--has` names the last migration is held once before the next, if its tool's table has a row of a file that was edited. With a migration after that one, the same `--has` speaks for the row.
- A stored migration that turns `case_sensitive_like` on beside an index with `LIKE` should fail on every new tenant from level 4, until it is amended. The advisories' query can't see migrations.
- An error of a migration that always repeats, and is no SQL error, would keep a waking tenant down, and show only in the worker's log. No such error is known.
- A rollback of a step that an operator released over another tool's row brings the doubt back, so `release-all` would refuse.
- A fleet that starts again from 1 under golang-migrate's old number is held before each step up to that number. diesel's row for a day's counter isn't padded, which may hold a tenant too.
- A migration that 0.2.0 stored with mixed line ends and a quoted CR now reads as other SQL, so adding its folder again should get 409. The error advises `amend`.

## Restores, forks and deletions

- 23 of 67 slow exports of the past were cut while moves, sleeps, deletes and kills went on beside them. No cut was traced, and none happened without those. A cut export ends in an error, and the command writes no file.
- A failed read of an import's temporary file gives `OUTCOME_UNKNOWN`, though nothing was created.
- By reading, a fork, export or restore of the past on a worker that is short of disk may get 429 at every try.
- A long import republishes its head twice a second. What that leaves in a bucket with versioning wasn't measured.

## Backups

- By reading, a listing writes to settle heads, so a backup may fail on full stores.
- With several URLs, `backup restore` once ended with an unknown outcome, when a worker on saturated cores was silent.
- A follower that is killed leaves its folder in the temporary directory.
- A restored cluster lets a group that was created after the restore be tagged at an earlier time. If a deleted group had that name then, the tag lacks its tenants.
- By reading, a cluster that was restored from an older snapshot doesn't know the tags and holds that were made since, so a shred doesn't ask about those of a tenant that it has.

## Keys, holds and endings

The authors of the fixes since 0.6.0 named these. None was shown on the real program.

- Workers remember only the last 256 shreds, orders of `tenant key set` and of `tag keep --tenant`. After an old copy of storage the status says that there were more, but can't put them back.
- A tenant whose key's record is damaged commits for about five minutes before it closes, and only the keys' backup can open those commits.
- If thousands of tenants fail over just as a Vault key is restored, some may stay open for over a minute.
- A copy of a directory of keys, made block by block and mounted at the same path, passes for its original.
- A migration with several revisions that records only its last can't be judged against a framework's list.
- A purge that gets 404 may still leave a waiver, and damage to a backup's index of deleted tenants may drop a tag's last copy.
- In one run, `accept-loss --all` didn't succeed within 100 s of an old copy. No logs were kept, and four more runs passed.
- A file that is imported under a new name takes an identity provider's earlier tokens for that name.

## Left by the checks of the fixes since 0.4.0

Independent testers (models) noted these by reading, or saw them once.

- Each copy that a backup sets aside stores the whole cluster record, and listings and prunes read them all.
- With 60 MiB free on each store, wakes and sleeps took that to 25 MiB, and a cold read then got 503.
- `bench app --kill ws:orm` once ended on an uncaught `STREAM_EXPIRED`, before its audit.
- Once, in a run with kills, `migrate release` said that a live tenant "was deleted, and another has its name". By reading, that is `predatesTenant` after an attempt in doubt, for a tenant that was not born under the first lease. The release can be sent again.
- Once, under faults, a transaction of `@tursodatabase/serverless` stored only its second row. The tester's program ignored the error of its `BEGIN`, which probably never arrived.
- Turso's replica reads an added `TEXT DEFAULT 1.10` as `1.1`, and a `CAST` default as NULL.
- Some runs of `bench month-end` had 25 to 41 errors other than 429.
- An import accepts a damaged `WITHOUT ROWID` key with `COLLATE uint`.
- Waits for a core use up a request's patience for storage and for rowids, so a long statement may fail sooner.
- With a writer of 0.4.0, a second `accept-loss --all` once revoked fresh tokens. A revocation that went through a new worker to such a writer was forgotten on an old copy of storage.
- On a link of 1 Mbit/s with a queue of 2.4 s, the proxy gave 504 for an arriving answer in one of two runs.
- With every worker frozen in the middle of an answer, a cursor through the proxy breaks only after 17 s.
- A deleted tenant with unreadable files costs each try of a backup 60 s.
- By reading, a sweep that meets an unreadable head lists all heads again every second.
- `paddock status` said that all was well while four tenants were held as outdated, and a new tenant of an outdated template gets no warning.
- 0.4.0 holds an import whose list has rows `(version ...)`.
- By reading, a prune spares the files of failed runs, which could keep a place full.
- By reading, an index node that was made to have the hash 0 fails a checkpoint.
- Once, with a temporary table, keys off and a timeout, the note outlived `sql.DB.Close`.
- After a network failure at `BEGIN`, a libSQL replica's next transaction fails once with `InvalidParserState`. A replica's queries also fail on tables with `COLLATE decimal`.
- Large bodies that arrive together may each hold part of the proxy's room, so that none can be resent.
- A cursor whose first token never expires ignores a renewal.
- With 2.5 MB of migrations, each change of the cluster's record takes seconds on two cores. On an overloaded machine, that once failed `TestAClusterWithAsManyMigrationsAsItMayHaveIsRestored`.
