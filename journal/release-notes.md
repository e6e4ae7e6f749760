# The full notes of each release

These are the notes as each release had them, with every fix, and how to look for the damage that its bug may have done. [The changelog](../CHANGELOG.md) has what someone who upgrades today needs.

## 0.4.0

These bugs could lose or alter data. Where you can check for damage, the line says how.

- A tenant that was stuck, held or paused before a migration took writes, which the migration later converted a second time.
- Running an earlier `migrate release --has` again could end a later hold, so that a migration which another tool had applied ran a second time.
- A migration's cascade could delete rows that the tool which wrote it would have kept.
- On an arm64 kernel whose `getconf PAGESIZE` is over 4096, a worker that gave memory back could turn other cached pages into zeros. If you ran workers there, run `PRAGMA integrity_check` on your tenants. That may miss zeros at the end of a long value.
- With several groups of stores, an old copy of a later group could go unnoticed if a cold tenant there had been shown, or given a token, after the last change. Listings could show such a copy for some seconds, and so could SQL after a restart of a large fleet.
- On Paddock's own stores, a listing of tenants could show a change that a power cut or an old disk then undid.
- An export, or a tenant from a backup, could skip or repeat the cluster's first migration.
- SQLite could corrupt a table on an upsert whose trigger deletes rows, and in a few rarer cases. An upgrade doesn't repair that: [check your tenants, and rebuild such a table](../docs/reference/sql.md#repairing-a-damaged-table).
  It also kept some rows of a statement that failed inside a transaction, and answered some joins, subqueries and aggregates wrongly. Paddock now has SQLite 3.55.0, with fixes of its own.
- A stored generated column such as `json_object('a', doc)` took a new row's `doc` for JSON if it came from `json()`, and for a string after any update. It is now always a string, so write `json(doc)` there if you want JSON. Existing rows keep their values.
- `RETURNING` on FTS5 and R\*Tree tables gave the rowid -1. `REGEXP` misread lazy quantifiers and a `-` at the end of a class. An index on `jsonb(x)` could lose rows after `json_set`.
- A trigger's `SELECT` ignored its `ORDER BY`, so with a `LIMIT` it tested the wrong row. If that `SELECT` has a `RAISE`, [move the order into a subquery](../docs/reference/sql.md#raise-in-a-sorted-select).
- In concurrent transactions, the rows of one `INSERT` could get rowids with gaps, so Sequelize's `bulkCreate` and TypeORM's `insert` returned other rows' ids. Check what you wrote with such ids.
- A transaction that a refusal had called rolled back could still commit.
- Imports from libSQL or an older SQLite could lose sight of rows, because of how floats are spelled. A file whose tables were all still in its `-wal` became an empty tenant, and a dump from D1 that was cut short loaded in part.
- In the shell, a comment that ended in CR could hide part of a `CREATE`.
- A backup that began while an earlier one's checkpoint was still uploading could lack acknowledged commits.
- Workers that were only cut off could go on acknowledging commits after `accept-loss`, and those commits vanished. Two workers that started on old copies of their disks while storage was down also lost commits unnoticed.
- A new worker could found a second cluster on stores that lacked their mounts, or join another cluster through a wrong address.
- If stores were put back to copies during a move of slots, a file could end up on only one store, and a group could briefly serve tenants that it shouldn't.

These concerned tokens and erasure:

- A worker that was cut off took revoked tokens for as long as that lasted. A first admin token that had been rotated out worked again on empty storage.
- A template could keep the words or coordinates of deleted rows in its FTS5 indexes and R\*Trees. Make such a template again, under a new name.
- A new group of stores whose disks filled during a move kept its copies of purged tenants.

These caused failures or wrong reports:

- A backup that was interrupted could forget to report a gap in a tenant's history.
- A replaced process that woke from a pause could make its replacement exit.
- Some tenants stayed refused after the first group of stores was put back to a copy from the middle of a move.
- goose and Atlas couldn't rebuild a parent table through `libsql-client-go`, and a rebuild by Prisma or Kysely didn't outlast a failover.
- Sound files from libSQL or an older SQLite were refused as damaged, and an imported FTS4 table couldn't be dropped.
- A worker with very many idle tenants and a small disk could fill its log, and refuse writes.
- Requests that S3 throttles with status 400 weren't retried. Stopping all workers under load took 10 s too long.
- A lagging worker could take far too long to hand its tenants over, and several at once could all stay in service.
- `paddock status` went on failing after the only tenant that was stuck on a migration had been deleted. A creation that died could keep the name's deleted tenant out of the listing for six hours.
- `node list` showed a full store as `up`, and the status could say `redundant` when only one failure domain had a valid certificate.

## 0.3.0

This release is commit e346665.

### Upgrading

For the cluster, in this order:

- Release the tenants that are held as `restored` or `forked` before you upgrade. Afterwards those, and content from before the upgrade whose list of migrations is short, need `release --has NAME`.
- Bring back, replace or remove any worker that is down: after a full stop, an open tenant needs all its workers.
- Slots move to a new group of stores only from stores that are upgraded, so let a move finish first.
- **Stop every worker, upgrade them all, and start them.** Tenants' settings and logs have a new format, which 0.2.0 refuses by name. There is no way back.
  A worker that is upgraded alone waits, and serves nothing, until the others have stopped.
- A worker's first start needs storage, and empties its disk cache. Workers now refuse an old copy of storage: to go on with one, [delete their marks](../docs/operating/recovery.md#an-old-copy-of-storage).
- Upgrade the machine that runs `paddock backup` after the nodes. Its first run checks every tenant's earlier copy, and so takes longer. Earlier snapshots still restore, but 0.2.0 can't read the new ones.
  A place that is also the cluster's storage is now refused: choose another prefix.

Applications may need these changes:

- **Write strings in single quotes.** A word in [double quotes](../docs/reference/sql.md#double-quotes) that names no column is now an error, in requests and in migrations that you add or amend, as all are on a new cluster. Run your application's tests before you upgrade it in production: the error names the word. Strings in stored schemas and migrations work as before, so a wrong name in one of those migrations [may still be text](../docs/known-issues.md). Where it plainly is a name, as in drizzle-kit's rebuild of a table, the migration now fails on tenants whose rows it would change: `amend` it.
- A request's [`DROP TABLE`](../docs/reference/sql.md#dropping-and-rebuilding-a-table) that would delete or change another table's rows is refused. If it should, `DELETE` the table's rows first, or drop the tables that refer to it first.
- A table's [rename](../docs/reference/sql.md#dropping-and-rebuilding-a-table) is refused if it counts on a `PRAGMA legacy_alter_table=ON` or `foreign_keys=OFF` that has ended with its stream. It left other tables' keys, views and triggers with the wrong name. Send the rebuild on one stream.
- A transaction that changes more than about two thirds of `--cache-disk` now gets `TRANSACTION_TOO_LARGE`. For the default `transaction_bytes`, give workers 3 GiB of it, which is the default on a disk of 12 GiB.
- Rebuild programs with this Go client. A `database/sql` connection that returns to its pool inside a transaction is now rolled back, so `db.Exec("BEGIN")` no longer lasts, even on a pool of one: use `BeginTx` or a `sql.Conn`.
- The Go client now stores a `time.Time` in UTC with nine digits. It reads earlier values as before, but old and new compare rightly only once the old are [converted](../docs/applications/go-client.md#times). Upgrade the programs that read times first, or together with those that write them.
  The rebuilt program may repeat the earlier one's keyed calls. But don't let the earlier one repeat the rebuilt one's: a call with a time then gets `KEY_REUSED`, and may have applied.
- Build programs that use `database/sql` with Go 1.27. A time that is scanned into a `string` is then the stored text, in a `DATETIME` column too, where it used to be respelled. With Go 1.26 it is always respelled, so a program that passes it back, as a key or for paging, must scan a `time.Time` and pass that.
- A limit on any statement of a transaction that has written now loses that transaction, and so does a batch's `ROLLBACK` on failure unless the batch has its `BEGIN` and `COMMIT`. Send `ROLLBACK`, and run it again.
- The Go client's `DB.Script` fails if the script leaves its transaction open. End it with `COMMIT`.
- A tenant that has taken migrations refuses a script that is spelled as a dump of `sqlite3` or D1, with a table and its rows. Import a dump as a file, or leave out the first PRAGMA if the rows need no migration.
- A statement that gives one parameter two different named arguments gets `ARGS_INVALID`. A Go `Batch` can have no `COMMIT` or `ROLLBACK`, and a `Tx` runs nothing after one.
- A body with `keyed_transaction` that has a write before its `BEGIN` gets 400: send the write in a request of its own.
- The Go client and the commands no longer resend a drain, undrain, removal, move, sleep, `accept-loss`, or a change of limits or settings that may have arrived. After `ErrOutcomeUnknown`, look at the state and call again.
- `retryingFetch` follows no redirect, and from an https URL uses no http `workers`. Given only https URLs, the Go client and the proxy no longer go to a writer whose `--url` is http.
- The Go client keeps a sixteenth of `MaxConns`, and at least one, for transactions that have a write turn. A `MaxConns` of 1 allows two connections.
- Exports and long cursors are refused over HTTP/1.0. Set a load balancer to speak 1.1 to the workers: in nginx, `proxy_http_version 1.1`.
- `Paddock-Txid` is now that of a transaction's snapshot, or of the first answer that a resend repeats, and so can be below one that another request has got meanwhile. For the latest that you have seen, keep the highest. A write that changes nothing names the commit that it saw.
- A page of `GET /v1/tenants` or `/v1/deleted` may be short before the end. Go on while it has `next`.
- A stamp from a clock that is over 3 hours slow may now get `KEY_EXPIRED` from a tenant that has had only unstamped keys. Paddock's own clients then correct their clocks.

Scripts and runbooks may need these:

- `paddock status --redundant` and `--wait 0s` now fail if the status falls short. They used to succeed whatever it was.
- `paddock status --wait` now fails while a worker's `--tls-cert` is out of date, and so does `--redundant` unless two other workers serve. Renew it, even if your load balancer doesn't check it.
- `tenant limits`, `audit` and `--at-time` with a duration need upgraded workers.
- **`backup restore-cluster` now ends every token.** Add `--keep-tokens` to keep the tenants' and monitors' as before. Named tokens must be made again, and key ids go on from a random number. Run it, and `backup restore`, with the `paddock` of the nodes' release.
- While a worker is down and not removed, `token revoke`, `key retire` and `key rotate-admin` take effect but [fail, naming it](../docs/operating/access.md#revoke-tokens-and-rotate-keys). `POST /v1/tokens/admin` lists it in `untold`.
- A worker that restarts while storage is down answers 503, and isn't ready, until storage is back. It no longer passes requests on to other workers meanwhile.
- After a restart, a store counts toward `redundant` only once it has read all its files. Allow for that in `paddock status --wait`.
- A drain that is stored but doesn't finish, and an `accept-loss` that doesn't, get 504 and no longer 409. A worker that is down can't be drained.
- In a migration, `DROP TABLE` no longer cascades. One that counted on that now fails on tenants that have such rows: `amend` it with a `DELETE` before the `DROP`.
- `migrate add` refuses a file whose halves are unclear, and names the comment. If you added that file before, it may have been cut wrongly: reword the comment, and `amend`.
- A tenant is now [held as `unclear`](../docs/reference/migrations.md#other-tools) before its next migration if another tool's table has a dirty, unfinished or unmatched row, or already has that migration after Paddock has run one.
  So is one whose own SQL changes `libsql_migrations` before its first migration, as a dump does. From 0.1.0, so may one that has skipped a later migration. `migrate status` says why.
- While a worker is silent, `migrate add`, `amend`, `retry`, `resume`, `roll-out` and `release-all` take 10 s longer, and fail if it still has an open tenant.
- `paddock shell` refuses a dump with tables if the tenant has taken migrations: import it as a file. `backup restore` holds content that lacks a migration: follow it with `paddock migrate release`.
- Upgrade the machines that run `paddock shell` too. 0.2.0's can now fail on a dump that has a large blob, and strings in double quotes in its definitions.
- `paddock shell` refuses a script with comments whose lines end in CR alone. Save it with LF or CRLF.
- `tenant import NAME -` and `template create NAME -` refuse a database in WAL mode from a pipe. Name the file, or pipe a copy made with `VACUUM INTO`.
- `template create` refuses a file with an FTS3 or FTS4 table, or another that it can't clean. Drop that table first. Earlier templates made from such files may hold deleted words.
- Nodes, `fleet plan` and `dev` now refuse a flag with an empty value, as other commands do. Leave it out; `fleet plan --unset` drops one from a plan. Sizes take no comma.
- `key rotate-admin` now draws a random generation. A script that counts rotations for `admin-token --generation` must take the number from a worker's refusal of an older token.

### Fixed

Bugs that are still open are in the [known issues](../docs/known-issues.md).

#### Lost, altered or doubled data

- A missing column's name in double quotes was read as text. So drizzle-kit's rebuild of a table filled a new or renamed column with its own name, and an ORM's `DELETE` or `UPDATE` on a tenant that lacked a column could match every row.
  Look for such values, as with `WHERE full_name = 'full_name'`, and compare tenants that were stuck or held with a fork from before. **A migration that is already stored still runs that way** on tenants that have yet to take it: `amend` it if it has such a name.
- `prisma db push`, or a table's rebuild in Kysely's migrator, deleted or changed the rows that referred to that table with `ON DELETE CASCADE`, `SET NULL` or `SET DEFAULT`. If you have run one, compare those tables with a fork from before it.
  Dropping a table that referred to itself in that way also fired its triggers.
- While the coordinators were down, a new worker took stores that lacked their mounts for a new cluster's, and what it wrote there vanished. A cluster's first start now waits for the coordinators, and 10 s more if they are late.
- A node on another cluster's directory could join that cluster if the two shared a secret: healthy nodes exited, and a worker could write there. A node now ignores cached members that came from other coordinators than its flags name.
  A new worker with another cluster's `--coordinators` also wrote to that cluster, if the two shared a secret. It now serves nothing if it finds other stores running at the addresses in `--stores`.
  If either happened to you, look in the other cluster's tenants for the writes that were sent to that worker with the admin token.
- Workers that were put back to copies of their disks could lose every commit since the last checkpoint with no alarm. Their tenants now wait, unless the copies are from the last seconds. For that, a busy worker writes a note to storage every 5 s.
- A worker that stopped on SIGTERM with its handover unfinished could answer 200 for a write whose rows it had dropped. If a worker has logged `the handover didn't finish` with `writing` above 0, check the writes that were under way at that moment.
- After a failed fsync, a restarted worker took the kernel's cache for its disk, and a later power cut could lose acknowledged commits. Only workers that had exited with `the log's disk has failed` were affected, and only until their tenants' next checkpoints.
- A takeover counted logs that nobody had read as copies, so two damaged ones could make it drop the sound one. Such a tenant was reported as waiting. Failovers and moves now read each tenant's log on the workers that keep it, and a running worker reads its log back and exits if it is damaged. A writer that replaces a standby reads first, while its commits go on.
- Damage to a worker's temporary files (large journals, sorts, requests, answers and uploads) was served and committed. The request now fails. Damage that was committed has sound checksums: compare the tenants of a worker whose disk has had errors with a fork of an earlier time.
- When S3, or a gateway before it, closed its connections for 8 s, a page could read as zeros. Queries answered with them, and writes and restores committed them. After such an outage run `PRAGMA integrity_check`, which finds only some of that, and compare what was written then with a fork of an earlier time. Paddock's own stores weren't affected.
- Two stores of a group that started on empty directories, as with missing mounts, served on without the writes that only they had confirmed. The group now [waits](../docs/operating/recovery.md#two-lost-stores).
  If that happened to you while the third was behind, compare your tenants with a backup.
- Just after two stores' loss was accepted, running workers could replace a tenant's sound head with one whose files were lost.
- After storage had gone back, a group of stores that was added again with its old directories could replace new commits with those that were given up. It is now refused.
- If the first group of stores was put back to a copy during a move of slots, the move could bring back what was given up in place of new commits, or leave a file behind. If you did that, check the moved tenants' commits since the copy was put back, and run a backup, which names any that lack files.
- Workers took an old copy of the bucket or the stores for the original, and tenants silently went back. If you ever restored storage, what was committed after the copy is missing.
  Running workers also refuse one that is swapped in beneath them, which takes one more read of storage for each change of a head.
- `accept-loss` left workers on the former directories writing, and answered that nothing waited when a tenant couldn't be opened. A replaced worker's old process could take part again.
- A replaced store's old process could vote again, once a peer had restarted.
- `node remove` gave up a tenant's last copy with no `--accept-loss`, if another of its workers had come back empty. The tenant then waited, so you would have noticed.
- With `keyed_transaction`, a `COMMIT` could be answered "ok" and never run, if an earlier request with the key had a `RELEASE` or a write before its `BEGIN`. The Go client was safe. Look for those transactions' rows. A run that was lost no longer uses up its key.
- Half a transaction could commit after `SQLITE_TOOBIG`, a full answer, a pause of storage during a PRAGMA, or a failed `libsql-client-go` script with its own `BEGIN`. A cancelled transaction could commit if it was running a query.
- A stream that changed `foreign_keys` or `recursive_triggers` could corrupt the FTS5 index of a tenant with the same schema. Run `PRAGMA integrity_check`, and for an index with external content `INSERT INTO t(t, rank) VALUES ('integrity-check', 1)`. `INSERT INTO t(t) VALUES ('rebuild')` repairs one that has its content.
- After `PRAGMA defer_foreign_keys`, an INSERT that failed its foreign key could be committed. `PRAGMA foreign_key_check` lists such rows. The PRAGMA now also holds on a stream with temporary tables.
- After a rollback or a lost transaction, a stream could keep a temporary trigger that was undone, lose its temporary tables or stored SQL, or have PRAGMAs from the transaction's middle. Statements then reached a main table of the same name, or ran an id's earlier text. A temporary FTS5 table could miss its transaction's rows.
- A `database/sql` pool lost writes that it had reported as done, after a script with `BEGIN` had failed on it, or a transaction was otherwise left open. Check the writes that followed such an error in that process.
- Writes that had committed could be reported as not applied, so that a retry applied them twice. Look for doubles after: a 429 for a write with a large answer; `STREAM_EXPIRED` with `reading the request` in its message; a gateway's error in the Go client or the proxy, or as `UNAVAILABLE` from `retryingFetch`; a Go error with the code `OUTCOME_UNKNOWN`.
- A `COMMIT` that was resent without a key was told that it had been rolled back. With a key, a resend could commit a write after a conditional `BEGIN`, end its own transaction, or get another answer, and a read could get an old one. A resend of a write with its `ROLLBACK` or `close` got `STREAM_EXPIRED`.
- A key that had run without a stamp could run again with one from before that, once its 24 hours were over. Paddock's own clients stamp every send, and were safe.
- A resent admin call could land late and undo a newer one, and the proxy sent an admin call with an `Idempotency-Key` twice. Check limits, the retention, drains and keys that were changed during a network fault.
- A migration that rebuilt a table with foreign keys on, as dbmate's and some of drizzle-kit's do, deleted the rows that referred to it by `ON DELETE CASCADE`, or set them to NULL.
  If you have one, compare the child tables with a fork from before it.
- `ALTER COLUMN` rounded numbers that were stored as text, changed rowids when a key became `INTEGER`, and could add a foreign key that rows broke.
  Compare with a fork from before it, run `PRAGMA foreign_key_check`, and rebuild any full-text index on that table.
- A comment such as `-- up`, `-- down` or `-- Down (rollback)` could drop part of a migration, or run its down half. `migrate status --json` shows the SQL that was kept.
- A migration could run twice, or never. Compare a tenant with a fork from before the event, if any of these applies:
  - Its own SQL had removed rows of `libsql_migrations`, and it was then restored, forked, undeleted, exported at a point or restored from a backup, had skipped a later migration, or came from 0.1.0. Or its SQL had added a row, or had changed that table before its first migration.
  - It was rolled back after a `--has`, or was an unknown import that took writes after a restore or a fork to a point.
  - It came from Drizzle, with a file that had a BOM, mixed line ends, a later edit or an earlier file's text; from dbmate, with a dash or a dot after a number; or from any tool with an undone, dirty, unfinished,
    late or amended migration. Or it came from diesel, with versions that are no timestamps; or from Flyway, with numbered subfolders, a version 0, or a baseline such as 1 for `V1.0`.
  - It was an unknown import that took writes between a `skip` and its release, or an import of an export whose old tool's table had a row for a later migration.
  - It was loaded from a dump into a cluster with migrations.
- `migrate add` kept a shell's order, with 10 before 2, if any file had no number, or for `1_10_x` and `1_2_y`. It ran dbmate's and Atlas's short timestamps first, and passed over files two folders down. Compare `migrate status` with your files. An unclear order is now refused.
- A folder that mixed dashed dates with and without a counter, as diesel's `2025-10-02-090000-0000_x`, could be taken in the wrong order. `migrate status` lists the order that was used.
- `migrate roll-back` reported a txid that lacked the last commits before it, so undoing a rollback there lost them. They are in the history, up to the txid before the restore.
  It also left restored tenants and those whose writer had died, didn't name cold tenants from a template, and failed for everybody if one tenant had spoilt its list.
- With a link cut between nodes, `migrate add` and `roll-back` could succeed while a tenant was still taking the migration. After a rollback, `migrate tenants NAME` lists any that kept it.
- An import from standard input lost the commits in a live `-wal` file, and a D1 dump that was cut short stayed half loaded.
- In a script or a migration with mixed line ends, quoted text was changed. A script's statements shared one request's limits. CSV showed NULL and the empty text alike.
- `paddock shell` skipped all after a comment in a script whose lines end in CR alone, and exited 0. Check what such a script should have written. It is now refused, unless its line ends are mixed and the comment is inside a `CREATE`.
- The shell's prompt dropped characters from pasted text, doubled its line ends, cut what was pasted while a statement ran, and ran the rest of a statement after a line that was too long. A paste now stops at its first error.
- Statements committed one by one after a Go `Tx` or `Batch` had run a `COMMIT` or a `ROLLBACK`, and after a failed `libsql-client-go` script with nested savepoints. The named argument `a` overwrote `:a`.
- `--at-txid 0100` meant txid 64. An export whose point had a `;` or a stray `%` gave the present. An empty `--token-file` ran as the admin. `--expires-in 0s` made a token that never expires.
- A commit that waited for storage, as one over 1 MiB does, was dated before that wait, so a fork or a restore to a time within it contained the commit. Earlier commits keep their dates: go by txid near them.
- Pruning a backup deleted any old file beneath the place's `files`, `index` and `snapshots`, and so the live tenants' if the place was also the cluster's storage.
- A worker that had been cut off could erase deleted tenants and history by a retention that was raised meanwhile.
- A backup could exit 0, and pass its check, though it couldn't be restored: after two runs overlapped, or after storage lost a file. `paddock backup check` now finds such snapshots.
- A power cut just after the prune of a directory could bring back a snapshot without its files. `paddock backup check --snapshot ID` finds such a one.
- A 200 from S3 with no listing in it was taken for an empty listing. That could erase a deleted tenant that should have been kept, leave tenants or files out of a backup,
  or let `restore-cluster` replace a live cluster's keys. Such a reply is now asked for again, as is a write's reply with no ETag, and a refusal for a skewed clock.
- `restore-cluster` reported success and restored nothing in a cluster whose tenants had been deleted, and failed on a tenant with over about 36,000 files.
- A rerun of `restore-cluster` could leave out a tenant's files after a failed import of its name. Its reads then get 503, "no such file in storage". Files of an interrupted run outlived a purge, and one bad name kept a restore from ever finishing: `--without` now gives it up.
- When a head had reached only one store, a backup could leave out a live tenant, and a rerun of `restore-cluster` could skip one. After a restore, compare `paddock tenant list` with the tenants that you expect.
- A `backup restore` that was cut off after its upload left the tenant without its limits.
- One damaged tenant stopped the backup of all. A tenant that a run had missed was restored from an older state without a word. A missed tenant, or a clock that had been ahead, stopped pruning.
- A worker that started with a wrong clock, while at most one other machine answered, misdated commits, so a restore or a fork to a time could have other data. A time that is in doubt is now refused. Earlier commits keep their dates: after such a start, go by txid.
- Damage in a worker's log hid the rest of its 16 MiB segment from the next start, which took that for a power cut. With two such workers, a tenant silently went back, as far as its last checkpoint. A start now finds every sound entry, and a tenant waits if damage may have taken a commit from both its copies. A worker puts back a segment that was deleted beneath it, and then exits.
- A log's first segment could be deleted unnoticed. If that happened on all of a tenant's workers, it went back to its last checkpoint. It now waits. If files were ever deleted from `log/`, check the tenants that were open then.
- The Go client's `DB.Script` returned nil for a script that left its transaction open, and so was rolled back. Look for scripts with a `BEGIN` and no `COMMIT`.
- The Go client's times sorted wrongly within a second and across zones, so ranges over them could miss rows. One whose zone had seconds in its offset was stored that many seconds off.
- Each move or failover restarted the time to a tenant's checkpoint, so commits could be on its workers alone for longer than `--checkpoint-after`.
- After storage had gone back to an old copy, backups took earlier files for new ones of the same names, passed their check, and couldn't be restored. If you ever restored storage, start a new place.
- `--at-time 90m` counted back from the clock of the machine that ran the command. Two `tenant limits` commands could undo each other.
- After `node remove --accept-loss`, a removed writer and standby that still ran could acknowledge commits for some seconds, which then vanished. The command now ends them first, through storage or any worker that they reach, and takes 5 s longer.
- A concurrent transaction whose new rowid committed below another's could take that row for its own, as with `max(id)` or a copy of `sqlite_sequence`, or miss it, as with `id < new.id`, and commit. That is now [a conflict](../docs/applications/sql.md#concurrent-transactions). So is an `UPDATE` or a `DELETE` on a virtual table, and any scan of a table that it has added to: index the columns by which you read back new rows.
- On a failing disk, a `COMMIT` that had changed over 1 MiB of a temporary table could get `SQLITE_IOERR`, though it was applied. Look for doubles if the application ran it again.

#### Wrong answers, tokens and erasure

- A listing's usage could fall, after storage had taken a checkpoint and its answer was lost, or when a head had reached only one store.
- After a write had got `SQLITE_BUSY`, the rest of its request read the transaction's old snapshot, even after a `ROLLBACK` or a `COMMIT`.
- In an open transaction, in a repeated answer and after a failed write, `Paddock-Txid` named commits that the answer didn't show, so a fork, an export or a restore at it had later data.
- The status said that all was well for up to a second after a migration had failed.
- The status said that all was well while clients refused a worker's expired certificate.
- The status and `node list` left out a worker that was down while the coordinators and the other workers lost their directories. If it is gone for good, `paddock node remove` it.
- `migrate status` said that a sweep was waking tenants while a paused migration held it.
- `backup restore` held a tenant that had tables but no migration yet, such as an unused one from a template, as an unknown import.
- A writer that had been cut off and replaced went on answering an open transaction's reads and a cursor's later parts, even to a revoked token. Each now waits for a standby, as any read does, so a transaction of many requests takes longer.
- A concurrent transaction could be given an `AUTOINCREMENT` id that a deleted row had had. Blind writes no longer conflict because of an FTS5 trigger, a list of `VALUES` or a `RAISE`, or because a PRAGMA came before the `BEGIN`.
- A stream could read old data after a failed R\*Tree write, rank by an FTS5 setting that was rolled back, fail with `SQLITE_AUTH` or `SQLITE_NOMEM` because of a neighbour, or get old columns from `describe`.
- After a restore, a tenant whose `schema_version` had wrapped past -1 could keep its later schema.
- An export or a long cursor over HTTP/1.0 had the sizes of its chunks in its data. Such a file doesn't begin with `SQLite format 3`: export it again.
- A template rebuilt an FTS5 index from any table named `NAME_content`, so searches could change. An import of over 256 MiB was accepted though it needed an unknown function.
- `migrate add` succeeded while a cut-off worker served the old schema, and such a worker woke tenants with it on its return. The status could miss a stuck migration. A released tenant answered no read during its migration.
- A cancel during a long `COMMIT` was reported as done. A resent note of a backup could make the status show an older one.
- A revoked named token, an old admin token or a retired key went on working on a worker that was cut off, listed as down or restarted without storage, and in requests that were waiting.
  `paddock audit --by named:NAME` shows any such use of a named token.
- A worker whose disk hung stopped following the cluster record, and so could go on taking a token whose revocation it had missed. If only its writes of pages hung, it kept its tenants.
- `restore-cluster` revived tokens that were revoked after the snapshot, and some that were issued after it survived a revocation. If you have restored a cluster, give it a new secret.
- A worker with a wrong clock took expired tokens, and issued tokens with the wrong life. Those tokens keep it: revoke them if a worker's `paddock_clock_error_seconds` was large.
- `fleet plan` wrote the old secret back over a new one in the hosts' folders.
- One `retryingFetch` that was used for two clusters could send one's token and SQL to the other, and from https to http. Revoke the tokens that such a `fetch` carried.
- The audit log left out a statement that was the end of an earlier one, and refusals of shared connections. It didn't say which tenant a refused SQL request was for.
- The audit log lacked the requests that ended during a worker's clean stop, and any events that storage didn't take within 2 s of it.
- A purge left an interrupted undelete's files, and uploads that landed late. A deleted tenant outlived a retention that was lowered.
- After `restore-cluster`, tenants could keep their history for a retention that had been lowered.
- Purged bytes stayed on a disk that failed to make a hole. A store ignored a failed fsync of a hole, and overrated its free space on some FUSE and shared mounts.
- Purged rows stayed on a new group of stores while its move was stuck and a later group was owed their slots. After a whole group had started on empty directories, the status named a store that had caught up until it was restarted.
- The status said "All is well" while a store had lost its files, or its disk hung. It now also names files of which no store has a sound copy: look at it after the upgrade.
- The status said `redundant` while a tenant's workers were all down, its standbys couldn't reach each other, a power cut had erased its lease, or a coordinator had never run.
- A drained worker that had taken tenants over as a last resort kept them, and `node drain` called it empty.
- A drain of a worker that was down got 409 and still applied. `paddock node list` shows whether one is drained.
- In an outage, the dashboard and `tenant show` gave old figures as current, such as a size of 0. They now mark what is old, missing or held. A new tenant no longer has the handovers of an earlier one of its name.
- An administrative call or an export that had begun ran on after its token was ended, so a client that held a request open could make itself a named token after `key rotate-admin`. After a leak, look at `paddock token list`.
- On empty storage with the old secret, each rotation revived one of the earlier cluster's admin tokens.
- `GET /v1/audit` with no `since` left out events if the worker's clock was ahead.
- A worker's crash lost the audit events that it hadn't stored. Administrative calls, and SQL with the admin token or a named one, now wait for an fsync of their event.
- By timing, a tenant could confirm a guess at the literals in another's SQL. A statement with literals or comments is now prepared for each tenant, so pass values as arguments where speed matters.
- `fleet plan` let two stores of a group move if it was to hosts that they once had, and could forget `--workers`, `--storage` and the workers' flags.
- Files outlived the retention if reads alone kept their tenant open, if it shrank just before it went to sleep, or if a large transaction had failed. Expiry could cut short a read of the past.
- A tenant whose files were damaged could be neither deleted nor purged. Cold tenants kept their history after the retention was lowered. A lone `BEGIN` could name a txid that wasn't committed.
- The status said `redundant` while tenants lacked their template's files, or files that only two lost stores had held. It missed a worker that hadn't got through its checks of storage.
- The status said "not redundant" for a moment after a move that came to nothing.

#### Outages and failed requests

- A store's directory that had run in another cluster made its own two peers exit once it was put back.
- A worker that forwarded cursors with large rows to slow clients could pass its `--memory`. They now count at their writer, and past its limit get 429.
- A client with a wrong clock failed every deferred transaction that had a savepoint. One whose clock had been decades ahead got 400 for good once it was set right, and so did one behind a gateway that echoes `Paddock-Stamp`.
- After a `Commit` that failed, as for a conflict, a `sql.Conn` failed every statement.
- After a pause of their own, the Go client and `retryingFetch` could take a healthy worker for silent, and cut a cursor or resend a query. The proxy opened transactions for clients that had left meanwhile.
- A coordinator that restarted just before another could stay out for 30 s.
- On slow storage, several undeletes, forks or imports to one name undid each other, and all failed. Now the first keeps the name while it gets on, so a create fails while a long import to its name runs.
- On slow storage, calls that changed the cluster record at once, or undeletes right after a deletion, could keep each other from finishing. SQL for the deleted name then got 503.
- A worker passed `--memory` with tens of thousands of open tenants, with many clients that didn't read their answers, in a failover of many changed pages, and while it checked an uploaded file. When it is full, its longest unused tenants now sleep early.
- A migration that changed more than its worker could hold began again for ever, and kept its tenant down. It now fails there, by name.
- While storage was down, the answers that are kept for keyed writes took the writer past `--memory`, and then each successor. They now have a pool, past which such writes get 429.
- A cursor or an export that was read steadily at under 20 kB/s was cut off.
- An export, cursor or read transaction that was read slowly stopped its tenant's commits and its neighbours'. So could one large transaction. A restore or a failover could need more room than the worker had, and fail for good.
- Large bodies, answers and changes that met a worker's hung disk waited for ever, and so did reads of its cache and its temporary files. If only its reads hung, it kept its tenants.
- Workers that were stopped together, and started without the coordinators, took each other for drained and had no standbys.
- A sort, or a worker's own cache, could take its log's room, so that it exited and didn't start again. A worker whose disk was full or hung kept its tenants or stayed ready. See [full disks](../docs/operating/operate.md#full-and-failing-disks).
- A migration that outgrew its writer's free disk began again for ever, and its tenant stayed down. It now fails, and the tenant serves. A transaction of that size gets `TRANSACTION_TOO_LARGE`.
- A request whose first chunk had a size of 17 to 31 digits got its 400 only after a minute.
- A request of very many short statements or arguments, or a `SELECT` of text with control characters, took its worker past `--memory`. A request that can never fit now gets 413, and an error's message is cut at 64 KiB.
- A worker whose link to storage was too slow for uploads kept its tenants. If each worker lacked another group of stores, all stepped aside, and no tenant opened.
- A worker on the wrong storage took 25 s to stop.
- A node whose standard error wasn't being read stood still once a peer died, and didn't exit when it had failed.
- After a burst of opens, clients' retries could keep a group of stores swamped for good.
- A slow worker kept a tenant for ten minutes if you had moved it there. It now hands that one over too.
- Full stores that had restarted could neither delete files nor give slots to a new group. A move of slots could start over for ever, or keep tenants waiting if its store died or was cut off.
- A writer whose link dropped only large packets, as with a wrong MTU, was never replaced.
- A migration that outlasted `--idle-after` never ended, and a slow fork of an idle tenant got 504. The balancer now leaves a migrating tenant where it is.
- Migrations with many `<` overflowed the cluster record, and a huge `libsql_migrations` took its worker past `--memory`.
- `backup restore` refused a tenant of over 10 GB. It and `tenant import` refused a row that breaks a `CHECK`. A slow link to S3 never finished a large file.
- `restore-cluster` ended the snapshot's sweep of migrations, so cold tenants stayed behind until they were opened. Run `migrate sweep` again.
- On S3, a few thousand deleted tenants made listings and backups fail.
- Every backup failed on an idle tenant whose workers had all lost their copies of it, until a request woke it.
- In a versioned bucket of SeaweedFS, listings repeated tenants, and no backup ended. In a bucket that takes 300 ms to answer, listings and backups of 1,000 tenants failed.
- A worker didn't start if `log/label` couldn't be read, though `cluster/label` was sound. One with a log and neither label did start, under any name, and now refuses.
- A worker whose `temp/` folder was removed failed larger statements until it was restarted.
- A large commit, a restore or a checkpoint failed if its writer replaced a standby meanwhile.
- A migration with no `BEGIN` failed on deferred foreign keys that held at its end.
- A write with no key that waited for over a minute got 504 `KEY_EXPIRED`, though nothing had been applied.
- `sql_time_ms`, a cancel and a hang-up now stop a statement that is slow to compile. A reading cursor with `BEGIN`, `COMMIT` or a PRAGMA has no size limit. A script's own `ROLLBACK` no longer fails `paddock shell`.
- A `database/sql` pool failed for good once its tenant had been deleted and brought back or created again.
- Many transactions at once starved each other in the Go client and the proxy, and a slow query that held the last connection was resent.
- On Node 20 the timeout of `retryingFetch` might never fire, and elsewhere it cut off transfers that were still moving.
- A large answer that was still arriving from another worker over a slow link got 504 after 9 s.
- After an upload in chunks was refused, the next request on that connection failed, through the proxy even another client's.
- An answer over 256 MiB got 504 through any worker but its writer.
- The proxy ignored `Paddock-Patience`.
- The proxy doubled the headers for browsers on Hrana's version checks.
- A sector of the log that couldn't be read ended a worker at every start. After a failure to recycle or erase a segment, it ran on without a word and erased nothing more: it now exits.
- Tenants that couldn't checkpoint, as when their group of stores was down, brought 429 to all the others on their workers long before the log was full. So could a restart of a worker with a small log.
- Coordinators that started a moment apart could form two clusters for some seconds. If the coordinators went down before two standbys had heard of each other, neither could take over.
- Two standbys whose logs were both full didn't replace a failed writer. A worker that had lost the coordinators never learnt of workers that joined later, and so had nobody to pass requests to if it lost storage too.
- A concurrent transaction could get the rowid of a row that another had yet to commit, even with `AUTOINCREMENT`, if that one had sent a `RELEASE`.
- Blind concurrent inserts conflicted in a tenant's first such transaction, through a view, and beside any schema statement, even for a temporary table. An emptied table went on numbering from its last rowid.
- A tenant at `database_bytes` couldn't delete rows that have a full-text index. Deletions may now take the file to [twice the limit](../docs/applications/sql.md#limits).
- Cursors that came to large rows took their writer past `--memory`. Those that would now end with `OVERLOADED`. A cursor could get `RESPONSE_TOO_LARGE` though each row fitted.
- Sixteen unread cursors refused all of a tenant's reads, and a request could wait without end behind its own stream's cursor. A `ROLLBACK` after a missed answer left writes waiting for 5 s, and many abandoned transactions brought 429 to later ones.
- A keyed transaction that was lost to silence could fail on its next run too. A conflict's message now begins with `SQLITE_BUSY`, so the manual's `retrying` works with `@tursodatabase/serverless`.
- A long request got 504 if its writer failed or handed over after 9 s of it, or if the proxy's worker was briefly silent. One that was delayed on its way to the writer could pass 10 s.
- A tenant that ran many long statements at once, or a stream of middling ones, took more than its share of a busy worker's cores.
- A worker could pass `--memory` by the index of unstamped keys, which now [goes to its disk](../docs/internals/admission.md#memory-and-disk) past a pool, by a restore of many gigabytes, or by a long read beside as many writes.
- Large migrations that woke together on one worker refused each other for ever, and so did one that met full disks everywhere. The first now take turns, and the last is listed as failed.
- The tokens of a tenant with damaged files couldn't be revoked.
- On saturated links, resends and needless takeovers kept the network full after the load had gone, and requests for a dead writer's tenants didn't find its successor. The Go client retried what was left of a flood for all of `RetryFor`.
- Under overload a request could wait at a worker's gate, or for one of the proxy's connections, past its time. Light tenants' requests were shed as early as others'.
- Unread answers could fill the proxy's memory. Past 256 MiB they now go to [files in `$TMPDIR`](../docs/reference/clients.md#the-proxy): give a read-only container a writable one. A small worker no longer stands by for more tenants than its memory holds.
- A tenant whose writer stopped or failed during a rollout answered no read until its migration had run again. It now serves with its old schema, and `migrate add` waits for it.
- After your own etcd was restored from a backup, running nodes saw no change of membership.
- `accept-loss --stores` could answer that no group was waiting when the stores were only slow.
- The balancer could give a busy worker one idle tenant a round for many minutes, and an emptier worker none.
- A worker that took over 5 s to start could give up the first tenants that it opened, and had to open them again.
- Heavy tenants got light ones' calls refused in the Go client and the proxy.
- A very slow worker kept its tenants if others were out already, if the fleet was busy, or if its fsyncs took over a third of a second. The proxy and the Go client could wait 5 s too long at a machine that was cut off.
- A 503 could say only "context deadline exceeded", when earlier attempts had been told why the tenant waits.
- A worker whose directory had run in another cluster listed that cluster's workers as down, through every restart.
- One worker's expired or misnamed certificate failed requests of the Go client, the proxy and the commands. They now go to another worker.
- `dev -- --tls-cert` hung, and is now refused. The shell's `.schema` could print a view that doesn't load, and `verify` refused a list in `PADDOCK_URL`.
- After a burst of TCP resets between nodes, tenants could get 503 for 30 s more.

## 0.2.0

### Upgrading

**Stop every node, upgrade them all, and start them.** Commits that are only in the logs are kept, even after a kill. This release's nodes and
0.1.0's refuse each other, and their logs say so: a mixed cluster loses nothing, but may serve nothing. There is no way back:
on upgraded data 0.1.0's stores exit, and its workers on a bucket answer 503 without saying why.

1. Bring back, replace or remove any node that is down: after a full stop, storage needs all its stores, and an open tenant all its workers.
   A store needs room to move its small files from its index to its packs.
2. On a bucket with versioning, give the workers the rights `s3:ListBucketVersions` and `s3:DeleteObjectVersion`. They don't start without them, or under Object Lock.
3. Lift any limit on the workers' virtual size: each SQLite connection now reserves 4 GiB of addresses. Nodes run on amd64 and arm64.
4. Upgrade the nodes, and then the clients: 0.1.0 refuses a tenant as `retryingFetch` now names it when it has the admin token.
5. Check `paddock migrate status --json` for migrations that 0.1.0 misread: a name with `.down`, SQL with a down half, or CR line ends.
   `amend` them, and check the tenants that took them. [Release](../docs/tenants/migrations.md#held-tenants) any tenant that is held as `unlisted`.
6. Earlier templates may hold rows that were deleted from their files: import such a file again under a new name. A versioned bucket keeps
   the tenants that were deleted earlier until a lifecycle rule expires them.

Scripts and runbooks may need these changes:

- Deleting a tenant now [keeps it for the retention](../docs/tenants/data.md#delete). Where deletion must erase, use `tenant delete --purge` or `POST /v1/tenants/NAME/purge`.
- `--checkpoint-after` is now 10 minutes, not 3, which saves writes to storage. That is how long a commit is on its tenant's three workers alone.
  Set it to `3m` to keep the old bound.
- A tenant that was open [now waits](../docs/operating/recovery.md#tenants-that-wait) if two of its workers come back empty. After emptying workers on
  purpose, or rebuilding from a bucket, run `paddock accept-loss --all`.
- A worker's directory now [belongs to one storage](../docs/internals/storage.md#the-right-storage). To start afresh on empty storage, empty the workers' directories too.
- A tenant that is restored or forked to before a migration, or that skips one, is now [held](../docs/tenants/migrations.md#held-tenants):
  follow with `paddock migrate release TENANT`.
- Once there are migrations, a file with tables and no `libsql_migrations` must be imported with `--has NAME` or `?has=NAME`,
  or it takes no write. `none` gives the old behaviour.
- `paddock status --wait` now waits until all is well, so it also fails while a worker is down or slow, a migration is stuck or a backup is overdue.
  Add `--redundant` for the old meaning.
- `/readyz` also fails on a [slow worker](../docs/operating/operate.md#slow-machines), whose state is the new `slow`. Use `/healthz` to decide on restarts.
- `paddock fleet plan` keeps `--workers` and the workers' flags of the earlier plan. To drop a flag, give `--unset NAME`.
- `paddock bench compare` now uses migrated tenants of 60 tables. `--schema plain` gives the old comparison.

Applications may need these:

- Every refusal inside a transaction now comes [in a 200](../docs/reference/api.md#transactions), and loses the transaction. A program that looked for a status there must look for `STREAM_EXPIRED`.
- Open transactions now count against `--memory`. A tenant that keeps dozens open after large scans may get 429: close them, or raise `--memory`.
- A worker now [keeps within `--memory`](../docs/internals/admission.md#memory-and-disk). So under 1 GiB it allows a statement less than the default `memory_bytes`, and any worker
  limits its clients' connections. For more of either, raise `--memory`.
- Transactions under plain `BEGIN` that habitually only read [no longer take the write turn](../docs/applications/sql.md#transactions), so a rare write in one may get `SQLITE_BUSY`. Retry it, or use `BEGIN IMMEDIATE`.
- An infinite float now comes as the text `Infinity` or `-Infinity`, which every client can read. In JavaScript, pass such a value to `Number`.
  This release's Go client gives a `float64`, and 0.1.0's a string.
- Right after a transaction was rolled back for 5 s of silence, those queued behind it [get less](../docs/applications/sql.md#transactions), so that waiting writes get no 429.
- Calls of the Go client that wait for an [overloaded](../docs/applications/go-client.md#retries) worker now get `OVERLOADED` after `RetryFor`, and within 5 s if over 4,096 wait.
  A batch job with more calls at once should run fewer, or retry that error.
- A Go `Session` now refuses a context with `WithKey`, whose key it ignored. Use `Batch` or `Transact`.

### Fixed

Lost, repeated or wrong writes:

- Commits were lost when workers started once on empty directories, or on empty or foreign storage, or when a second cluster used their names.
  Such workers now drop nothing, and the status says why they don't serve. A damaged marker no longer makes a worker accept any name and any storage.
- A store on another cluster's directory mixed the two clusters' heads, and a later group of stores on empty directories served its tenants as missing.
- With `@tursodatabase/serverless`, a statement that was refused inside a transaction (for its size, its token or its JSON) let the later
  ones commit by themselves. So did a failed script with `libsql-client-go`.
- A keyed request could apply twice: through the Go client's `Transact` and `Cursor`, which ignored `WithKey`; when it was sent again with another
  `Paddock-Stamp`, or with one added or dropped; and when a worker's wrong clock made it forget keys early. Such a clock could also leave a tenant refusing new keys.
- With the admin token, the Go client and `retryingFetch` could resend a write to a later tenant of the same name.
- A migration could run twice: after a restore, a fork of the past, a skip, an import, a renamed file or a dropped `libsql_migrations`.
- `migrate add` ran down files and down halves, took 10 before 2, and counted a file with CR line ends as applied. It now reads
  [the common tools' layouts](../docs/tenants/migrations.md#files), and refuses what is unclear.
- One worker's wrong clock could erase tenants' history, or misdate commits. Workers now [agree on the time](../docs/reference/tenants.md#time).
- `PRAGMA foreign_keys = 1.0` or `= 0x1` turned them off. Other switches misread such values too.
- `changes()` could be wrong in triggers, views and defaults, and after a write to FTS5.
- `paddock shell` dropped the CR of a CRLF inside text, in a file whose lines end in LF.

Isolation and erasure:

- A tenant's `PRAGMA case_sensitive_like` could give another `SQLITE_CORRUPT`, and some PRAGMAs showed names or limits from other tenants.
- A deleted tenant's content stayed in the stores' indexes, in versioned buckets and on workers' disks. It now [goes within stated times](../docs/tenants/data.md#delete).
- Templates, forks and exports held deleted rows in their free space.

Others:

- `migrate status` could count a tenant as of its last checkpoint after a failover. It is now exact, and counts a tenant whose writer doesn't answer as `unknown`.
- The status said `redundant` though two stores of a group, or most coordinators, shared a failure domain. `node add-stores` refuses such a group.
- Slow reads of one tenant's log could stop a whole worker for seconds.
- After a takeover that failed halfway, a tenant could stay unserved, or without its standbys, for much longer than it needed to.
- A worker that woke from a pause could run a `BEGIN` that had since been resent, and so hold up the tenant's writes for 5 s. A request with a key
  is no longer forwarded, and opens no transaction, once its client has closed even half of the connection.
- A retired key or an old admin token could work just after the command returned, on a worker that took over a second to hear of it.
- A slow move held up its tenant's forks and sleep. A move by hand now gets [409](../docs/reference/api.md) if its target can't be warmed in time.
- A compound `SELECT` failed from 220 terms, and an expression from about 300 levels.
- A bug met in a statement was reported as "nested too deeply". It is now `SQLITE_INTERNAL`, logged, and counted in `paddock_sql_panics_total`.

### Added

- [`paddock proxy`](../docs/applications/proxy.md), which gives any stock client the short path and safe retries.
- [Backups](../docs/operating/backups.md) of the whole cluster, to a directory or a bucket, with their age in the status and an alert.
- [`BEGIN CONCURRENT`](../docs/applications/sql.md#concurrent-transactions), and `tenant limits TENANT --concurrent` to give it to ORMs: transactions on one tenant run side by side.
- [Slow workers](../docs/operating/operate.md#slow-machines) hand their tenants over until they recover, and slow stores are passed over.
- [Large tenants with random keys](../docs/tenants/large-tenants.md) keep their standbys warm, and no longer stall on storage after a failover, a move or a cold open.
  The disk cache outlasts a restart.
- Migrations can go to [some tenants first](../docs/tenants/migrations.md#some-tenants-first), and be rolled back. One that is stuck shows in the status and an alert.
- `tenant undelete` and `tenant deleted`, and `tenant export --at-txid` and `--at-time`.
- [Named tokens with scopes, and an audit log](../docs/operating/access.md).
- [Usage for billing, and the busiest tenants](../docs/tenants/usage.md): `tenant list --usage`, `tenant top`, `tenant activity` and `tenant cancel`.
- A request that takes over a second is [logged at each worker](../docs/operating/operate.md#logs-and-profiles), with where its time went. `node list` and the metrics give each node's version.
- A [`database/sql` driver](../docs/applications/go-client.md#databasesql). `retryingFetch` goes to the writer, and leaves a silent worker. Browsers can call the SQL paths.
- libSQL's [`ALTER TABLE ... ALTER COLUMN`](../docs/reference/sql.md#changing-a-column), which drizzle-kit writes.
- `paddock shell` loads the dumps of D1 and `iterdump()`, and large blobs.
- `paddock bench` has `large`, `month-end`, `orm` and `slow`, `--schema`, `--via proxy` and `fleet create --random-keys`.
- `paddock verify` has `--backups`, `--concurrent`, `--large-mb` and `--proxy`, and the faults `other-disk`, `empty-storage`, `slow-net` and `slow-cpu`.

### Changed

- Tenants [share prepared statements](../docs/applications/sql.md#keeping-a-fleet-fast) after migrations, after `ANALYZE` and with FTS5, so such fleets commit
  about six times as fast. Reports that sort on one column take about half the time.
- A worker [shares its memory, cores and rate of requests by tenant](../docs/internals/admission.md). Reports wait their turn instead of timing out
  together, and that wait no longer counts against `sql_time_ms`. Large bodies and answers pass through the worker's disk.
- A cluster that is [offered more than it can serve](../docs/internals/admission.md#requests) keeps its rate and its writers, also when the network is what is full.
- [Background work](../docs/internals/admission.md#background-work) slows down when clients feel it, and pages that nobody uses leave memory.
- In a [failover of thousands of tenants](past-runs.md), the others wait a fraction as long. Their standbys [keep memory ready](../docs/internals/admission.md#failovers-and-wakes) for it, within `--memory`.
- Checkpoints store pages' changes, and [a third to a seventh of the bytes](past-runs.md#bytes-stored).
- A commit at [light load](past-runs.md#light-load) takes 40% less CPU. Nodes run only as many threads as they need, and `GOMAXPROCS` is now the ceiling for ordinary load.
- Workers send a fifth fewer packets. A request that reaches one of its tenant's standbys, as most do in a small cluster, takes one round trip less.
- Plain idempotency keys no longer slow a tenant as they pile up, and it may hold 50 million: a day of 500 a second.
- Only a transaction's first read and its commit wait for a standby. One that has lost the write turn can still write if what it read is unchanged.
- On S3, a tenant that wakes and sleeps again costs three writes where it cost five, and opens one round trip sooner.
- `PRAGMA optimize` considers every table. In a file that reserves 8 bytes of each page, SQLite's optional page checksums are no longer checked or kept up to date.
- Heads, page files, tenants' settings, receipts and the protocol between nodes are at [version 2](../docs/internals/formats.md).

## 0.1.0

The first release. Every stored format, and the protocol between nodes, is at version 1
([formats](../docs/internals/formats.md)). Later releases open this release's data.
