# Bugs

This index is generated from each file's first lines: `go test -tags long ./openbugs -run Index -update`. Areas and severities are model-labelled.

A **loss** lost or altered data, and **wrong** gave a wrong answer. A **leak** showed or kept data, or granted access, when it shouldn't have.
An **outage** stopped or stalled service, a **refusal** failed valid input, and the rest are **minor**.
[The known issues](../../docs/known-issues.md) explain the marks of those that aren't fixed.

| Area | Loss | Wrong | Leak | Outage | Refusal | Minor | Of these, not fixed |
|---|---|---|---|---|---|---|---|
| [sql](#sql) | 36 | 49 | 0 | 19 | 29 | 9 | 6 |
| [transactions](#transactions) | 20 | 33 | 0 | 9 | 25 | 1 | 1 |
| [migrations](#migrations) | 94 | 24 | 0 | 23 | 12 | 8 | 6 |
| [imports](#imports) | 9 | 20 | 0 | 1 | 8 | 1 | 0 |
| [tenants](#tenants) | 20 | 30 | 17 | 1 | 10 | 8 | 3 |
| [backups](#backups) | 74 | 39 | 14 | 26 | 16 | 10 | 5 |
| [replication](#replication) | 17 | 3 | 1 | 21 | 3 | 7 | 3 |
| [storage](#storage) | 32 | 8 | 12 | 47 | 8 | 13 | 6 |
| [cluster](#cluster) | 6 | 4 | 0 | 36 | 1 | 6 | 4 |
| [access](#access) | 7 | 6 | 53 | 7 | 11 | 7 | 1 |
| [overload](#overload) | 0 | 0 | 0 | 45 | 18 | 8 | 4 |
| [clients](#clients) | 57 | 66 | 3 | 40 | 41 | 16 | 27 |
| [operations](#operations) | 8 | 29 | 6 | 16 | 3 | 17 | 0 |
| [tests](#tests) | 0 | 0 | 0 | 0 | 0 | 12 | 0 |

## sql

| Severity | Bug |
|---|---|
| loss | [An application with the admin token ends the protection of a tool's rebuild](admin-application-ends-tools-note.md) |
| loss | [An application with the admin token ends the note of a tenant's token](admin-application-still-ends-tenant-tokens-note.md) |
| loss | [foreign_keys=OFF in a batch is ignored, and the next statement cascades](advised-batch-ignores-keys-off-and-cascades.md) |
| loss | [`ALTER COLUMN` moves a row to another parent](alter-column-moves-row-to-another-parent.md) |
| loss | [ALTER COLUMN renumbered rows when a primary key became INTEGER](alter-column-renumbers-rowids.md) |
| loss | [`ALTER COLUMN` rounds the numbers of another column in a file from libSQL](alter-column-rounds-another-column.md) |
| loss | [ALTER COLUMN rounded numbers that were stored as text](alter-column-rounds-decimal-text.md) |
| loss | [ALTER COLUMN added a foreign key that rows broke](alter-column-skips-foreign-key-check.md) |
| loss | [A change of schema passes for a dump, and ends the note of foreign_keys=OFF](create-table-script-ends-keys-off-note.md) |
| loss | [`DELETE ... LIMIT 1` deletes three rows when an index has its table's name](delete-with-limit-deletes-more-rows.md) |
| loss | [A mend before the finish of an upgrade stored a misread default](early-key-mend-stores-misread-default.md) |
| loss | [One tenant's malformed `DELETE` turns off other tenants' foreign keys and CHECKs](failed-delete-turns-off-neighbours-constraints.md) |
| loss | [An INSERT that failed its foreign key is committed anyway, after `PRAGMA defer_foreign_keys`](failed-insert-keeps-its-row.md) |
| loss | [A statement that failed inside a transaction kept its earlier rows](failed-statement-keeps-rows.md) |
| loss | [An ORM's table rebuild deleted the rows of child tables](lone-pragma-lets-drop-cascade.md) |
| loss | [A malformed DELETE with a LIMIT deleted rows](malformed-delete-with-limit-ran.md) |
| loss | [A mend drops a sound UNIQUE constraint](mend-drops-sound-unique-constraint.md) |
| loss | [A mend overwrites a search index that the application fills](mend-overwrites-applications-search-index.md) |
| loss | [A new trigger, view or column read a missing column's quoted name as text](new-trigger-reads-name-as-text.md) |
| loss | [An application that connects lets a tool's REPLACE delete rows](other-clients-on-lets-delete-cascade.md) |
| loss | [After a request that was too large, an id of stored SQL ran its earlier text](oversize-request-keeps-old-stored-sql.md) |
| loss | [After two drops, a trigger reads a missing column's quoted name as text](quoted-name-becomes-text-after-two-drops.md) |
| loss | [A quoted name of a missing column was read as text](quoted-name-becomes-text.md) |
| loss | [A wrong quoted name in a trigger's upsert is read as text](quoted-name-in-triggers-upsert-is-text.md) |
| loss | [A script that opens as a dump does reads wrong quoted names as text](rebuild-script-reads-quoted-name-as-text.md) |
| loss | [A neighbour that leaves `recursive_triggers` off corrupts the full-text index of a tenant that turns it on](recursive-triggers-corrupt-full-text-index.md) |
| loss | [A refused request is told that its SQL was stored, and the id then runs the old text](refused-store-sql-runs-old-text.md) |
| loss | [Dropping a table that refers to itself deleted other tables' rows](self-cascade-fires-triggers.md) |
| loss | [An application with a tool's token ends the protection of its rebuild](shared-named-token-ends-note.md) |
| loss | [One tenant's `PRAGMA foreign_keys = OFF` corrupts another tenant's full-text index](shared-statement-corrupts-full-text-index.md) |
| loss | [SQLite 3.55.0 stored or answered wrongly in over twenty ways](sqlite-stores-and-answers-wrongly.md) |
| loss | [A schema tool's rename under `legacy_alter_table` strands the children](tools-legacy-rename-strands-children.md) |
| loss | [Updating another column corrupts a stored generated column's index](update-corrupts-index-of-stored-column.md) |
| loss | [The upgrade from 0.3.0 alters the values of an added text column](upgrade-alters-added-column.md) |
| loss | [An upsert whose trigger deleted its row corrupted the table](upsert-corrupts-table.md) |
| loss | [Two kinds of value came back as others, so writing them back changed them](values-change-on-the-way-out.md) |
| wrong | [An ALTER COLUMN that converted values left their FTS5 index wrong](alter-column-leaves-search-index-wrong.md) |
| wrong | [`ALTER COLUMN` leaves a search index wrong behind a queue that another table's trigger drains](alter-column-misses-index-behind-queue.md) |
| wrong | [ALTER COLUMN overlooked an FTS5 index behind a star](alter-column-misses-index-behind-star.md) |
| wrong | [`ALTER COLUMN` leaves a full-text index wrong if a second trigger fills it](alter-column-misses-index-behind-trigger-chain.md) |
| wrong | [ALTER COLUMN overlooked an FTS5 index behind views](alter-column-misses-index-behind-view.md) |
| wrong | [A view's columns changed their names when its table was made again](backquotes-rename-a-views-columns.md) |
| wrong, **damage** | [A contentless FTS5 index keeps the digits of a float that 0.4.0 replaced](contentless-search-index-stays-wrong.md) |
| wrong | [`PRAGMA data_version` answers 0 after a write and a `BEGIN` in one request](data-version-falls-to-zero.md) |
| wrong | [The decimal functions computed with text that is no number](decimal-functions-misread-text.md) |
| wrong, **open** | [`COLLATE decimal`, and what the schema computes from a stored row, read `'1,5'` as 15](decimal-order-misreads-text.md) |
| wrong | [In a tenant with 15 digits, deleting a row with a float corrupts its FTS5 index](delete-corrupts-fts-in-imported-tenant.md) |
| wrong | [`describe` gives a table's old columns after its own transaction has changed them](describe-gives-old-columns.md) |
| wrong, **damage** | [A file that 0.4.0 imported may keep 0.4.0's reading of an added column](earlier-import-keeps-altered-default.md) |
| wrong | [A column that an older SQLite adds to an export may read another default after the import](edited-export-alters-added-column.md) |
| wrong | [An export had half a search index while a mend was unfinished](export-has-half-filled-search-index.md) |
| wrong | [After a failed R*Tree write, a stream outside any transaction reads old data, and can't write](failed-rtree-write-pins-old-snapshot.md) |
| wrong | [Finishing an upgrade alters a column that 0.4.0 added to an imported tenant](finish-alters-added-column-of-imported-tenant.md) |
| wrong | [A fix that turned `defer_foreign_keys` off again committed orphans](fix-commits-orphans-after-deferring-keys.md) |
| wrong | [A wrong FTS5 table or WITHOUT ROWID key stayed wrong if it was too large for one commit](large-search-index-or-key-stays-wrong.md) |
| wrong | [last_insert_rowid() is still 0 on a new stream that stays open](libsql-still-stores-rowid-zero.md) |
| wrong | [A partial index with LIKE stays wrong if the other setting would explain it](like-hides-missing-index-entry.md) |
| wrong | [Two streams that differ in case_sensitive_like break an index](like-setting-breaks-index.md) |
| wrong | [A tenant's local time changes when it moves](localtime-follows-the-writer.md) |
| wrong | [last_insert_rowid() in a call of its own is silently 0](lone-last-insert-rowid-is-zero.md) |
| wrong | [A view or a trigger that outlived its table or column read the name as text](lost-table-turns-name-into-text.md) |
| wrong | [`pow`, `exp` and the logarithms answer otherwise than SQLite's](math-functions-are-inexact.md) |
| wrong | [`max()` over a sorted CTE that was used twice gave its last stored row](max-of-sorted-cte-is-wrong.md) |
| wrong | [A mend drops or corrupts indexes that were made with case_sensitive_like](mend-breaks-index-under-case-sensitive-like.md) |
| wrong | [A mend emptied a partial index with LIKE, or left its values wrong](mend-empties-partial-index-on-like.md) |
| wrong | [An index on LIKE stayed wrong if a mend couldn't tell which setting it needs](mend-leaves-doubtful-index-wrong.md) |
| wrong | [A mend rebuilt a search index between an application's two calls](mend-rebuild-overtakes-applications-delete.md) |
| wrong | [A mend left a key out of order if its table had a second index](mend-skips-key-beside-second-index.md) |
| wrong | [A mend left an index out of order if it also used LIKE](mend-skips-unordered-index-with-like.md) |
| wrong | [One named argument overwrote another](named-arguments-overwrite.md) |
| wrong | [A partial index with a negated string in its condition serves a query that it shouldn't](negated-string-misleads-partial-index.md) |
| wrong | [A column that was altered to `AUTOINCREMENT` used its ids again](new-autoincrement-reuses-ids.md) |
| wrong | [A quoted rowid in a new generated column was read as text](quoted-rowid-in-added-column-is-text.md) |
| wrong | [A `DELETE` that passes for a query commits in a read-only transaction](readonly-transaction-deletes-rows.md) |
| wrong | [A restore altered the values of an added text column](restored-cluster-alters-added-column.md) |
| wrong | [A kept plan for a partial index takes 100 for 100.0, and misses rows](reused-plan-takes-integer-for-float.md) |
| wrong | [An FTS5 setting that was rolled back orders the searches of later streams](rolled-back-rank-serves-later-streams.md) |
| wrong | [SQLite answered a few rare queries wrongly](sqlite-answers-rare-queries-wrongly.md) |
| wrong | [A temporary FTS5 table doesn't find its transaction's own rows, and the COMMIT fails](temp-full-text-table-forgets-rows.md) |
| wrong | [After a transaction that wrote only to a temporary table, a stream answered from the old schema](temp-write-keeps-old-schema.md) |
| wrong | [A trigger's wrong name in double quotes was read as text again](trigger-probe-alias-passes-wrong-name.md) |
| wrong | [A tenant answered from a wrong index while that was being checked](unchecked-index-answers-during-mend.md) |
| wrong | [AUTOINCREMENT gave an id twice after a schema statement that committed nothing](uncommitted-schema-statement-reuses-id.md) |
| wrong | [The upgrade from 0.3.0 leaves an index with `COLLATE decimal` out of order](upgrade-leaves-decimal-index-out-of-order.md) |
| wrong | [A virtual column's JSON is JSON or a string, depending on the plan](virtual-column-json-depends-on-plan.md) |
| outage | [A restore refused a tenant whose index was written with both kinds of LIKE](backup-restore-refuses-like-index.md) |
| outage | [A connection that closes with keys off leaves cascades refused](closed-connection-leaves-cascades-refused.md) |
| outage | [A statement that is slow to compile can't be stopped, and keeps its tenant's write turn](compile-ignores-limits.md) |
| outage | [A slow scan of JSON still held up its tenant during a mend](detour-by-json-still-stalls-tenant.md) |
| outage | [A dump's `INSERT` into `sqlite_schema` can commit a malformed schema](dumped-virtual-table-corrupts-schema.md) |
| outage | [A dump through the driver of 0.4.0 leaves cascades refused](earlier-drivers-dump-outlasts-close.md) |
| outage | [A program that exits with keys off leaves cascades refused](exit-with-keys-off-leaves-cascades-refused.md) |
| outage | [A long `UPDATE` that SQLite has refused keeps the write turn for minutes](failed-update-ignores-time-limit.md) |
| outage | [Finishing an upgrade stopped each tenant while its indexes were checked](finish-stops-open-tenants-while-they-mend.md) |
| outage | [A program that finishes leaves its tenant refusing cascades](finished-script-leaves-cascades-refused.md) |
| outage | [After an upgrade, one stream that kept writing locked all others out](kept-stream-starves-mend.md) |
| outage | [After an upgrade, a tenant with a large index on an expression refuses all SQL](large-index-locks-tenant-out-after-upgrade.md) |
| outage | [legacy_alter_table=ON is refused inside a transaction](legacy-alter-in-transaction-is-refused.md) |
| outage | [A rebuild that renames the old table first leaves its children referring to no table](lone-pragma-rename-strands-children.md) |
| outage | [A connection that loses its temporary table leaves cascades refused](lost-temp-table-leaves-cascades-refused.md) |
| outage | [A rebuild was refused its last step, and left the table missing](rebuild-stops-after-its-drop.md) |
| outage | [A refused `foreign_keys=OFF` leaves its tenant refusing cascades](refused-keys-off-leaves-cascades-refused.md) |
| outage | [A view stops a rebuild at its last step, and the table is missing](view-stops-rebuild-after-its-drop.md) |
| outage | [A write without its index held up its tenant during a mend](write-without-index-stalls-mend-and-tenant.md) |
| refusal | [`ALTER COLUMN` is refused for an unindexed column, if a trigger has `SELECT *`](alter-column-refused-for-exists-star.md) |
| refusal | [`ALTER COLUMN` was refused for a full-text index that has nothing of the column](alter-column-refused-for-other-tables-index.md) |
| refusal | [`ALTER COLUMN` is refused because two triggers write one audit table](alter-column-refused-for-shared-audit-table.md) |
| refusal, **open** | [`ALTER COLUMN` is refused because two triggers update one table](alter-column-refused-for-shared-counter.md) |
| refusal | [Every ALTER COLUMN checked its table's whole FTS5 index](alter-column-times-out-checking-search.md) |
| refusal | [An `ALTER TABLE` that only mentions the table of fixes is refused](alter-that-mentions-fixes-is-refused.md) |
| refusal | [A query failed on cold tenants, since it ran without a partial index](cold-query-fails-without-partial-index.md) |
| refusal | [A reading cursor gets `RESPONSE_TOO_LARGE` though each row fits, and more often while standbys are slow](cursor-hits-result-limit.md) |
| refusal | [A DELETE during a mend got SQLITE_CORRUPT](delete-during-mend-says-corrupt.md) |
| refusal | [Once a mend dropped a parent key, writes failed with a bare "foreign key mismatch"](dropped-parent-key-blocks-deletions.md) |
| refusal | [Dropping an FTS5 table breaks inserts into a table that calls `geopoly_area`](dropping-fts-table-removes-geopoly-functions.md) |
| refusal | [After a dump's virtual table, each `CREATE` sorts the whole schema](dump-with-virtual-table-is-quadratic.md) |
| refusal | [Finishing an upgrade ends open transactions](finish-ends-open-transactions.md) |
| refusal | [A tenant at its size limit can't delete rows that have a full-text index](full-tenant-cannot-delete.md) |
| refusal | [An answer within `result_bytes` but over 256 MiB gets 504 through any worker but the writer](large-answer-cannot-be-forwarded.md) |
| refusal | [A mend ended a stream that had a temporary table](mend-ends-stream-with-temp-table.md) |
| refusal | [During a mend, a statement's own error became a wait](mend-turns-own-errors-into-busy.md) |
| refusal | [A neighbour's `PRAGMA foreign_keys = OFF` makes another tenant's DELETE fail with `SQLITE_AUTH`](neighbour-makes-delete-fail.md) |
| refusal | [`?3` by name was refused for the lack of parameters 1 and 2](numbered-parameter-needs-its-gaps.md) |
| refusal | [A table's RESTRICT to itself blocks a drop that SQLite allows](own-restrict-blocks-drop.md) |
| refusal | [The check of double quotes refused a valid trigger, and reset changes()](quoted-trigger-probe-misleads.md) |
| refusal | [A cursor that only reads gets RESPONSE_TOO_LARGE if its batch has BEGIN, COMMIT or a PRAGMA](read-only-cursor-hits-result-limit.md) |
| refusal | [Two drops turn an imported trigger's strings into names](rebuild-turns-imported-strings-into-names.md) |
| refusal | [A restore refused a tenant whose FTS5 index 0.4.0 had damaged](restore-refuses-leftover-search-words.md) |
| refusal | [A restore refused a tenant whose key awaited its mend](restore-refuses-unmended-key.md) |
| refusal | [On a stream with a temporary table, `PRAGMA defer_foreign_keys` before BEGIN does nothing](temp-table-cancels-defer-foreign-keys.md) |
| refusal | [A string kept a trigger's subquery from naming its column](trigger-probe-refuses-subquerys-name.md) |
| refusal | [Some valid drops of a table that refers to itself failed](unenforced-drop-fails-commit.md) |
| refusal | [A virtual table named `sqlite` made inserts with AUTOINCREMENT fail as corrupt](virtual-table-hides-sqlite-sequence.md) |
| minor | [An ALTER TABLE or a DROP sets changes() to 0 if a trigger has a name in double quotes](alter-resets-changes.md) |
| minor | [A cached query could keep a string in double quotes for a request that hadn't asked](cached-query-keeps-quoted-string.md) |
| minor | [changes() is refused after an UPDATE of no rows](changes-refused-after-update-of-no-rows.md) |
| minor | [A large mend failed for want of room, and began again](large-mend-fails-for-want-of-room.md) |
| minor | [A search for a few rows kept the plan of a search for all of them](narrow-search-inherits-a-scan.md) |
| minor | [A tenant that keeps 0.4.0's defaults read a new column's that way too](new-column-reads-otherwise-than-changelog-says.md) |
| minor | [A query woke cold tenants after an upgrade](query-after-finish-wakes-cold-tenants.md) |
| minor, **open** | [After an upgrade, a query wakes a cold tenant that a mend must change](query-wakes-tenant-that-needs-mend.md) |
| minor, **damage** | [After an upgrade from 0.3.0, abs(-0.0) loses its sign](upgrade-changes-abs-of-negative-zero.md) |

## transactions

| Severity | Bug |
|---|---|
| loss | [On a concurrent tenant, an ORM's bulk insert reported other rows' ids](bulk-insert-ids-interleave.md) |
| loss | [A keyed batch whose BEGIN is conditional leaves no receipt, so its resend commits a write that the first send skipped](conditional-begin-leaves-no-receipt.md) |
| loss | [After a long cursor with a conditional ROLLBACK, half a transaction committed](cursor-rollback-commits-half.md) |
| loss | [Half a transaction commits if the client drops its baton and carries on](dropped-baton-commits-half.md) |
| loss | [After a failed libsql-client-go script, the rest of its transaction commits statement by statement](failed-script-unguards-transaction.md) |
| loss | [A write that is refused because the answer is full leaves its transaction open, and COMMIT stores the other half](full-answer-keeps-half-a-transaction.md) |
| loss | [Behind a gateway, a dropped baton still committed half a transaction](gateway-hides-dropped-baton.md) |
| loss | [A keyed transaction's COMMIT is answered "ok" but never runs, if its BEGIN's request released a savepoint](keyed-commit-answered-without-committing.md) |
| loss | [Over WebSocket, a late message lets half a transaction commit](late-message-passes-socket-guards.md) |
| loss | [A BEGIN that came with a close succeeded, and a later ROLLBACK undid nothing](lone-begin-does-nothing.md) |
| loss | [After a lone PRAGMA or temporary table, a statement deleted rows that it should have kept](lone-pragma-is-dropped.md) |
| loss | [After a failed script with nested savepoints, later statements committed one by one](nested-savepoints-commit-half.md) |
| loss | [A transaction that was called rolled back goes on with its old baton](old-baton-revives-transaction.md) |
| loss | [A concurrent transaction cascaded at its COMMIT, after a lone foreign_keys=OFF](rerun-cascades-under-lone-pragma.md) |
| loss | [After ROLLBACK, statements keep the temporary objects of the abandoned transaction, and change main tables wrongly](rolled-back-temp-trigger-still-fires.md) |
| loss | [A lost transaction destroys temporary tables, and a DELETE can then empty the main table](silence-or-rollback-drops-temp-tables.md) |
| loss | [A stamped key ran again, a day after it had run without its stamp](stamped-key-outlives-plain-receipt.md) |
| loss | [A statement that outlasts a pause of storage rolls its transaction back silently, and the rest commits](storage-pause-commits-half-a-transaction.md) |
| loss | [A TEMP table that was dropped in a lost transaction is forgotten, and statements hit the main table](temp-table-forgotten.md) |
| loss | [A write that fails on `result_bytes` doesn't roll its transaction back, so the other half commits](too-big-write-keeps-half-a-transaction.md) |
| wrong | [`AUTOINCREMENT` gives an id twice, after a script that vacuums and then fails](autoincrement-id-twice-after-vacuum.md) |
| wrong | [A lone `BEGIN` may name a txid that a failover takes back](begin-names-uncommitted-txid.md) |
| wrong | [A cancel during a long `COMMIT` was reported for a transaction that could commit](cancel-reported-during-commit.md) |
| wrong | [`cancel --all` spares a transaction that is running a query, and it commits](cancelled-transaction-commits.md) |
| wrong | [A transaction that had committed was called rolled back](committed-transaction-called-rolled-back.md) |
| wrong | [A write that had committed got 429, when its answer found no memory at the forwarding worker](committed-write-gets-429.md) |
| wrong | [Two committed rows get the same AUTOINCREMENT id, when one comes from a concurrent transaction](concurrent-reuses-autoincrement-id.md) |
| wrong | [After a conflict, a stream's PRAGMAs are as they were in the middle of the transaction](conflict-leaves-pragma-on.md) |
| wrong | [A conflict, RAISE(ROLLBACK) or OR ROLLBACK destroys a stream's temporary tables](conflict-or-trigger-drops-temp-tables.md) |
| wrong | [A long cursor carries `defer_foreign_keys` into the next transaction](cursor-carries-deferred-keys-into-next-transaction.md) |
| wrong | [A resent COMMIT whose body was cut was told "rolled back", though it had committed](cut-commit-says-rolled-back.md) |
| wrong | [A `COMMIT` that had been applied could fail with `SQLITE_IOERR`](failed-commit-is-applied.md) |
| wrong | [After a failed write, `Paddock-Txid` names a later commit than the transaction's read shows](failed-write-moves-txid.md) |
| wrong | [A snapshot from before a tenant's first commit names a later txid](first-snapshot-names-later-txid.md) |
| wrong | [With `--concurrent`, a transaction that reads back its own new id gets another's, and commits](hot-select-reads-anothers-rowid.md) |
| wrong | [A read that opens a transaction doesn't ignore its key, and gets an old answer under a new txid](keyed-read-gets-old-answer.md) |
| wrong | [A lent transaction commits other random values than its client was shown](late-copy-stands-in-for-a-borrowed-request.md) |
| wrong | [A concurrent transaction that has had a result refused conflicts with nobody](lone-concurrent-transaction-always-conflicts.md) |
| wrong | [A note of foreign_keys=OFF bound statements after the PRAGMA was over](note-binds-the-wrong-statements.md) |
| wrong | [A pipeline could go back to an earlier version, and show a write that wasn't committed](pipeline-goes-back-a-version.md) |
| wrong | [A refused PRAGMA took effect when its transaction was run again](refused-pragma-holds-at-commit.md) |
| wrong | [After a nested transaction's RELEASE, a concurrent transaction gets the same rowid, even with AUTOINCREMENT](release-repeats-autoincrement-id.md) |
| wrong | [A resent statement that rolled back its transaction doesn't get its first answer](resend-in-transaction-changes-answer.md) |
| wrong | [With `"retries": true`, a resend missed its committed write's receipt](resend-with-retries-misses-its-receipt.md) |
| wrong | [A COMMIT that is resent without a key is told "rolled back, run it again", though it committed](resent-commit-says-rolled-back.md) |
| wrong | [Over WebSocket, a batch that ends with a temporary table or a PRAGMA loses it without an error](socket-batch-drops-its-setup.md) |
| wrong | [After `SQLITE_BUSY`, the rest of the request reads the old snapshot, even outside the transaction](stale-read-after-busy.md) |
| wrong | [A stream that loses a transaction also loses its stored SQL, and goes on](stored-sql-lost.md) |
| wrong | [A subquery in a concurrent write to a temporary table takes another's rowid, with no conflict](temp-write-takes-anothers-rowid.md) |
| wrong | [In a transaction, `Paddock-Txid` names a commit that the read doesn't reflect](txid-names-unseen-commit.md) |
| wrong | [A resent request that wrote and then rolled back got `STREAM_EXPIRED`](undone-write-loses-its-answer.md) |
| wrong | [An overtaken transaction that has updated the other's new row goes by the order of rowids, and commits](updated-row-hides-disorder.md) |
| wrong | [An overtaken transaction could copy `sqlite_sequence`, and commit](whole-table-copy-hides-disorder.md) |
| outage, **limit** | [Abandoned transactions hold up a tenant's writes](abandoned-transactions-refuse-writes.md) |
| outage | [A lone insert that gave up waiting for its rowids waited again, without end](insert-waits-past-its-limit.md) |
| outage | [A request that adds rows can take over 10 s](inserts-wait-long-without-storage.md) |
| outage | [A late copy of a `BEGIN` held the write turn for 5 s](late-begin-holds-the-turn.md) |
| outage | [A prepared ROLLBACK can't end a lost transaction](prepared-rollback-cannot-end-lost-transaction.md) |
| outage | [A request waits without end behind its stream's cursor](request-waits-behind-its-cursor.md) |
| outage | [A `ROLLBACK` after a missed answer leaves the write turn taken](rollback-with-old-baton-keeps-turn.md) |
| outage | [Concurrent transactions that have rolled themselves back keep their room, and their tenant can begin no other](rolled-back-streams-refuse-transactions.md) |
| outage | [A queued `BEGIN` that timed out behind the proxy stopped its tenant's writes for 5 s](timeout-behind-proxy-stalls-tenant.md) |
| refusal | [With `--concurrent`, BEGIN IMMEDIATE after a PRAGMA fails on any unrelated commit](begin-immediate-after-pragma-takes-no-turn.md) |
| refusal | [Blind inserts and increments conflict when their table has an ordinary trigger](blind-inserts-conflict.md) |
| refusal | [Blind inserts and increments now conflict, when the transaction that inserted first commits second](blind-writes-conflict.md) |
| refusal | [Builds of two releases lent each other transactions, and lost some](builds-of-two-releases-lend-transactions.md) |
| refusal | [A change of a tenant's limits lost the transactions whose `COMMIT` was under way](change-of-limits-loses-waiting-commit.md) |
| refusal | [A blind insert in a writer's first concurrent transaction conflicts with an ordinary one's](first-concurrent-insert-conflicts.md) |
| refusal | [A clean stop or a move rolls back a short transaction when many are queued](handover-cuts-short-transaction-of-queue.md) |
| refusal | [A clean stop or a move rolls back a transaction that has only just begun](handover-loses-short-transaction.md) |
| refusal | [Blind inserts through a view conflict, when they commit out of order and a trigger adds to a balance](insert-into-view-conflicts.md) |
| refusal | [A keyed transaction that begins with `SAVEPOINT` gets 400](keyed-savepoint-is-refused.md) |
| refusal | [A lent transaction took the rowid of an open concurrent one](lent-insert-takes-reserved-rowid.md) |
| refusal | [A search with an `IN` list got two plans, and so lost a lent transaction](lent-search-query-gets-two-plans.md) |
| refusal | [After a write to `sqlite_stat1`, a lent transaction's two runs got different plans](lent-transaction-lost-after-statistics-edit.md) |
| refusal | [A lent transaction was lost if it selected FTS5's internal values](lent-transaction-lost-to-search-internals.md) |
| refusal | [A cursor that is closed early loses its transaction](libsql-get-of-long-result-loses-transaction.md) |
| refusal | [A keyed transaction that is lost to a move uses up its key, and can never be run again](lost-keyed-transaction-never-reruns.md) |
| refusal | [Abandoned transactions that were patient made their tenant pass for swamped](patient-abandoned-transactions-swamp-tenant.md) |
| refusal | [A transaction with a string in double quotes was lost after any other commit](quoted-string-loses-plain-begin.md) |
| refusal | [A resend waits 5 s for its own first send's transaction, and then ends it](resend-ends-its-own-transaction.md) |
| refusal | [A resent `BEGIN` that is queued with its first send waits 5 s for it](resend-queued-with-first-send-waits.md) |
| refusal | [A resent `BEGIN` of a client that declares retries opened a second transaction](resent-begin-opens-second-transaction.md) |
| refusal | [The next run of a keyed transaction that was lost to silence fails too](silent-keyed-transaction-fails-twice.md) |
| refusal | [`tenant sleep` fails the `COMMIT` of a short read-only transaction](sleep-loses-commit-of-reader-behind-proxy.md) |
| refusal | [A lent transaction is lost when it draws a rowid, or selects a full-text table's hidden column](two-runs-of-a-statement-differ.md) |
| refusal | [A write with no key that waited over a minute got KEY_EXPIRED](waiting-write-gets-key-expired.md) |
| minor | [A lent transaction's statement names an earlier txid than a read before it](lent-transaction-names-earlier-txid.md) |

## migrations

| Severity | Bug |
|---|---|
| loss | [An accepted loss forgot a `migrate skip`, and the tenant took that migration](accepted-loss-forgets-skip-and-migrates-twice.md) |
| loss | [Active Record without its table of metadata ran a migration again](active-record-without-metadata-repeats-migration.md) |
| loss | [`migrate add` succeeded although only a canary could have the migration](add-succeeds-behind-a-failed-canary.md) |
| loss | [Paddock repeated the first revision of a branch that Alembic had run](alembic-branch-repeats-migration.md) |
| loss | [An amendment made tenants run a migration that their tool had applied](amend-reruns-tool-migration.md) |
| loss | [A tenant that was held as astray counted as having the migration that it lacked](astray-tenant-counts-as-migrated.md) |
| loss | [A tenant that was restored from a backup took a migration twice](backup-restore-repeats-migration.md) |
| loss | [A group's `--has none` ran the first migration on a dump that was loaded afterwards](baseline-speaks-for-later-dump.md) |
| loss, **open** | [Paddock repeats a framework's migration if its record doesn't say what it follows](blind-record-repeats-migration.md) |
| loss | [A branch's file could take its group's first migration twice](branch-file-repeats-first-migration.md) |
| loss | [An ordinary comment switched between a migration's halves](comment-switches-migration-half.md) |
| loss, **limit** | [A copy from between a change by hand and its `--has` takes that migration again](copy-before-has-repeats-migration.md) |
| loss | [A migration named as newer diesel names them runs after all that are named as older diesel does](dashed-versions-run-out-of-order.md) |
| loss | [A dbmate migration with a dash after its number ran again after an import](dbmate-dashed-name-runs-twice.md) |
| loss | [A migration that diesel has applied runs again, if its version is no timestamp](diesel-short-version-runs-again.md) |
| loss | [A framework ran a migration again that Paddock had applied](django-runs-paddocks-migration-again.md) |
| loss | [A new migration is skipped if Drizzle applied the same text before the cluster's first migration](drizzle-early-row-skips-migration.md) |
| loss | [A migration that Drizzle had applied ran again after an import](drizzle-migration-runs-twice.md) |
| loss | [A new migration was skipped if Drizzle had once applied the same text](drizzle-new-migration-skipped.md) |
| loss | [A file that Drizzle had applied ran again, because of the first migration's number](drizzle-row-ignored-by-number.md) |
| loss | [An early row of Drizzle's still skips a new migration, if the files are named by timestamps](drizzle-timestamps-skip-migration.md) |
| loss | [A dump that is sent a statement at a time, each on a stream of its own, never takes the migrations that it lacks](dump-as-sql-misses-migrations.md) |
| loss | [A dump that was loaded into a migrated tenant never took the migrations that it lacked](dump-into-cluster-with-migrations.md) |
| loss | [A tenant that was loaded with SQL takes first migrations that it has already](dump-loaded-as-sql-reruns-first-migration.md) |
| loss | [A copy that was made with the shell's `.dump` took a migration twice](dump-repeats-migration.md) |
| loss | [After the upgrade, an earlier release's plan still ran its first migration on a tenant that had it](earlier-plan-reruns-first-migration.md) |
| loss | [During the upgrade, `amend` without `--keep` passed for `--keep`](earlier-worker-amends-without-keep.md) |
| loss | [A tenant with no migration yet could skip one by listing it](early-list-row-skips-migration.md) |
| loss | [Files that Drizzle has applied run again after a formatter has touched them all, unless the first is named `0000_`](edited-drizzle-files-run-again.md) |
| loss | [A file that a tool had applied ran again, if it was edited before it was added](edited-file-reruns-after-declaration.md) |
| loss | [An export by a read-only name lacked the doubt of a recent `--has`](export-by-past-name-repeats-migration.md) |
| loss | [A copy silently skipped the first migration, if an operator had overruled the tenant's list](export-keeps-overruled-list.md) |
| loss | [A held tenant's copy forgot its doubt, and took a migration twice](export-omits-doubt-before-first-migration.md) |
| loss | [An export at a txid kept a short list, so its import took a migration twice](export-with-short-list-repeats-migration.md) |
| loss | [A file passed for having a migration, though it had taken other SQL of that name](file-passes-for-other-sql.md) |
| loss | [A first `add` ran migrations again on a tenant that its look had missed](first-add-reruns-on-tenant-it-did-not-see.md) |
| loss | [A migration that Flyway's baseline covers runs, if its version ends in zeros](flyway-baseline-runs-again.md) |
| loss | [A migration that Flyway has applied runs again, if its file is in a subfolder named after a version](flyway-subfolder-runs-again.md) |
| loss | [Content from before the count's history is counted by a list that SQL may have changed](forgotten-count-trusts-list.md) |
| loss | [One file without a number makes `migrate add` run 10 before 2](glob-runs-ten-before-two.md) |
| loss, **open** | [A file that a program has filled from a tenant may take a migration twice](handmade-copy-repeats-migration.md) |
| loss | [`add --has` succeeded, and ran those very migrations again](has-is-ignored-for-import-before-finish.md) |
| loss | [`add --has` made tenants that it never named skip migrations](has-skips-migration-of-unnamed-tenant.md) |
| loss | [A migration ran twice if another tool ran it after a `--has`](has-speaks-for-tools-later-run.md) |
| loss | [A record that skipped existing rows hid that the framework had run the migration](idempotent-record-hides-frameworks-run.md) |
| loss | [An import of an export skipped migrations on the word of a tool that its tenant no longer believed](import-believes-overruled-tool.md) |
| loss | [An import silently overruled `--has`](import-overrules-has-and-skips-migration.md) |
| loss | [Knex ran a migration again that Paddock had applied](knex-runs-paddocks-migration-again.md) |
| loss | [An old copy of storage loses an amendment, and no tenant is held](lost-amendment-holds-no-tenant.md) |
| loss | [After storage had gone back, a migration that it lacked converted the application's new writes](lost-migration-converts-new-writes.md) |
| loss | [A tenant passed for having a migration, though it had taken other SQL of that name](lost-migration-passes-for-other-sql.md) |
| loss | [A migration deleted children that its own tool would have kept](migration-cascades-unasked.md) |
| loss | [A comment's line end changed quoted text](mixed-line-ends-alter-text.md) |
| loss | [`migrate add` passes over files that lie two folders down, and succeeds](nested-folder-is-skipped.md) |
| loss | [After an old copy of storage, a tenant skipped one migration and ran another twice](old-copy-runs-migration-twice.md) |
| loss | [A migration that 0.2.0 stored reads a missing column's quoted name as text](old-migration-reads-name-as-text.md) |
| loss | [`backup restore` from before a bad migration runs that migration again](old-snapshot-is-not-held.md) |
| loss | [One new import kept `--has` from covering the imports of 0.4.0](one-new-import-defeats-has-for-old-imports.md) |
| loss | [An open tenant reran migrations that its tool's baseline covered](open-tenant-reruns-baselined-migrations.md) |
| loss | [A tenant that listed a future migration never took it](own-row-skips-migration.md) |
| loss | [A worker that is listed as down begins a migration after its pause has succeeded](paused-migration-still-runs-on-unlisted-worker.md) |
| loss | [`backup restore` from before a paused migration isn't held, and takes it at `resume`](paused-snapshot-is-not-held.md) |
| loss | [Migrations that Play had applied ran again](play-migrations-run-twice.md) |
| loss | [After a folder was added again in another order, a rollback went to the wrong commit](readded-folder-misleads-roll-back.md) |
| loss | [Rebuilding one table let a migration commit rows that break another's deferred key](rebuild-cancels-deferred-violation.md) |
| loss | [A table rebuild in a migration deleted the rows of child tables](rebuild-deletes-children.md) |
| loss | [A released import took writes before its migrations, which then converted them](released-import-takes-writes-too-soon.md) |
| loss, **open** | [A framework repeats a migration of Paddock's if Paddock doesn't know its list](renamed-list-repeats-migration.md) |
| loss | [The import of an embedded replica's file took a migration twice](replicas-file-repeats-migration.md) |
| loss | [A restore or a fork of the past let an unknown import take writes](restore-ends-import-hold.md) |
| loss | [After a restore, a migration that the content had ran again](restore-repeats-migration.md) |
| loss | [Before `upgrade finish`, a rollback goes to the wrong commit if lost migrations came back in another order](roll-back-before-finish-trusts-order.md) |
| loss | [Undoing a rollback at the txid that it reported lost commits](roll-back-names-stale-txid.md) |
| loss | [Rolling back one migration made a tenant take an earlier one twice](roll-back-repeats-earlier-migration.md) |
| loss | [`roll-back`'s advice left a fork without the amended migration](roll-backs-advice-leaves-fork-unmigrated.md) |
| loss | [Sequel ran a migration again that Paddock had applied](sequel-repeats-paddocks-migration.md) |
| loss | [The skip of a later migration was forgotten with the list](skip-forgotten-with-list.md) |
| loss | [A skip let a held import take writes, which a later migration would convert](skip-lets-import-take-writes.md) |
| loss | [An old `release --has`, run again, lets a migration apply twice](stale-release-runs-doubted-migration.md) |
| loss | [A migration with several revisions repeated one that its framework had run](step-repeats-revision-that-framework-ran.md) |
| loss | [A tenant that was behind took writes, which its migration later converted](stuck-tenant-takes-writes.md) |
| loss | [A template's `has` was accepted and ignored](template-ignores-has.md) |
| loss | [After an old copy of storage, a tenant with no trail skipped a migration](tenant-without-trail-skips-migration.md) |
| loss | [Flyway's and golang-migrate's tables were misread](tool-list-misread.md) |
| loss | [A tool repeated a migration if it had the admin token, or ran on a branch](tool-with-admin-token-repeats-migration.md) |
| loss, **open** | [A tool repeats a migration of Paddock's that it runs with no transaction](tool-without-transaction-repeats-migration.md) |
| loss | [The shell loads an old dump into a migrated tenant, if any other statement follows it](trailing-statement-passes-dump-guard.md) |
| loss | [A new writer takes writes on the word of a plan that may be an old copy](unchecked-plan-lets-a-new-writer-serve.md) |
| loss | [Umzug and Doctrine 2 could run a migration of Paddock's again, with their default tables](underscored-sequelize-repeats-migration.md) |
| loss | [Migrations ran again if their tool's table had an unknown name](unread-tools-table-reruns-migrations.md) |
| loss | [After the upgrade from 0.1.0, a tenant's own SQL could still make it repeat a migration](upgraded-tenant-repeats-migration.md) |
| loss | [An old dump loads into a migrated tenant, if a virtual table comes before its first row](virtual-table-passes-dump-guard.md) |
| loss | [Withdrawing a failed first migration let the later ones run twice](withdrawn-first-migration-lets-rest-repeat.md) |
| loss | [A down half ran if its mark had words after it](worded-down-mark-runs.md) |
| wrong | [An accepted loss brought back a bad migration, as the amended one](accepted-loss-revives-rolled-back-migration.md) |
| wrong | [A failure on an open tenant went uncounted if its head couldn't be read](add-passes-failure-on-tenant-with-unreadable-head.md) |
| wrong | [`migrate add` succeeds while a worker that is listed as down serves the old schema](add-passes-unlisted-worker.md) |
| wrong | [`migrate add` succeeded while a cut-off worker served the old schema](add-succeeds-while-old-schema-is-served.md) |
| wrong | [The audit log didn't say which migration a deploy added](audit-log-omits-added-migration.md) |
| wrong | [A branch of a cold tenant lacked the migrations that were due](branch-of-cold-tenant-is-behind.md) |
| wrong | [A dry run carried a PRAGMA into the next file](dry-run-carries-pragma-into-next-file.md) |
| wrong | [A lost transaction's baton reads a tenant that awaits the migrations' confirmation](lost-transaction-reads-before-confirmation.md) |
| wrong, **limit** | [An old dump's bare INSERTs miss the migrations that the tenant has taken since](old-dumps-rows-miss-migration.md) |
| wrong | [Play's escaped semicolon was stored twice](plays-escaped-semicolon-is-stored-twice.md) |
| wrong | [A fork from between a bad migration and its rollback passes for having the amended one](point-before-rollback-passes-as-amended.md) |
| wrong | [`release --has` also vouches for a later migration that was rolled back](release-vouches-for-later-migration.md) |
| wrong | [A resumed query mixed two versions of a migration](resumed-query-mixes-versions-of-migration.md) |
| wrong | [A worker that had just regained storage woke tenants with the old schema](returning-worker-wakes-old-schema.md) |
| wrong | [A rollback left restored tenants, and those whose writer died at the migration's commit](roll-back-leaves-tenants.md) |
| wrong | [A rollback advised undoing a migration that a cold tenant with no trail had never run](roll-back-misadvises-cold-tenant-without-trail.md) |
| wrong | [A rollback advised undoing a migration that a tenant had never run](roll-back-misadvises-tenant-with-two-lost-steps.md) |
| wrong | [`migrate roll-back` succeeds, and a tenant then commits the migration](roll-back-misses-running-migration.md) |
| wrong | [A rollback didn't name cold tenants that had the migration from a template](roll-back-misses-template-tenants.md) |
| wrong | [A rollback said nothing of a deleted tenant](roll-back-passes-over-deleted-tenant.md) |
| wrong | [With one dead worker, `migrate roll-back` stored no pause](roll-back-stores-no-pause-with-dead-worker.md) |
| wrong | [`roll-back` could say that it would undo no commits, and then undo many](roll-back-understates-its-cost.md) |
| wrong | [A tool's comment in place of a step is added as a migration, and does nothing](tools-placeholder-passes-for-a-step.md) |
| wrong | [A tenant that was held as unclear took writes that the migration in doubt never converted](unclear-tenant-takes-writes.md) |
| outage | [A chosen value made a migration neither end nor fail](chosen-value-hangs-migration.md) |
| outage | [A tenant that went to sleep as astray failed every later `migrate add`](cold-astray-tenant-fails-every-add.md) |
| outage | [Drizzle's rows from before the first migration hold every tenant, if the files are named by timestamps](drizzle-early-rows-hold-tenants.md) |
| outage | [Rows from before the cluster's first migration held tenants](earlier-rows-hold-tenants.md) |
| outage | [An empty file no longer withdrew a migration from a framework's tenant](empty-file-no-longer-withdraws-migration.md) |
| outage | [Finishing an upgrade stopped the writes of tenants with a table like a list](finish-overtakes-advised-sweep.md) |
| outage | [A worker's clean stop during a long migration takes its tenant down until the migration has run again](handover-in-migration-stops-reads.md) |
| outage | [A migration that changed no page ran for ever](idle-migration-loops-for-ever.md) |
| outage | [A tenant's large `libsql_migrations` takes its worker past `--memory`](large-migration-list-passes-memory.md) |
| outage | [A correct record was refused in an application's own list of versions](list-of-versions-refuses-its-record.md) |
| outage | [A migration that outlasted the idle time never ended](long-migration-never-ends.md) |
| outage | [A migration that outgrows its writer's room starts again for ever, and its tenant stays down](migration-without-room-loops.md) |
| outage | [600 KB of `<` in migrations overflowed the cluster record](migrations-overflow-cluster-record.md) |
| outage | [Migrations that each fit their worker refuse each other for ever, and their tenants stay down](migrations-together-never-end.md) |
| outage | [One tenant's own SQL stopped a rollback for the whole cluster](one-tenant-blocks-roll-back.md) |
| outage | [An ordinary table passed for a framework's list, and its tenant's writes stopped](ordinary-table-stops-migrations-and-writes.md) |
| outage | [A released tenant answered no read until its migration ended](release-blocks-reads.md) |
| outage | [A tenant that was mended after a rollback was held again by a later amendment](released-tenant-is-held-again-by-later-amendment.md) |
| outage | [A restore to a time after a migration held the tenants that had slept through it](restore-to-after-migration-holds-cold-tenants.md) |
| outage | [After an upgrade, a stored migration that opens as a dump fails](stored-dump-migration-fails-after-upgrade.md) |
| outage | [A migration that outgrows its writer's free disk starts again for ever, and its tenant stays down](tight-disk-loops-migration.md) |
| outage | [A typing mistake in a migration stopped every tenant's writes](typo-stops-every-tenant.md) |
| outage | [The roll from 0.6.0 stopped the writes of a cluster that nobody had confirmed](upgrade-stops-writes-of-long-unconfirmed-cluster.md) |
| refusal | [`migrate add` stopped halfway through a folder](add-stops-halfway-through-a-tools-folder.md) |
| refusal | [Files that were named in their order were refused, with the advice to name them in their order](advice-on-order-leads-nowhere.md) |
| refusal | [A branch gave up on a source with a slow migration](branch-gives-up-on-slow-migration.md) |
| refusal | [A migration with no BEGIN had its deferred foreign keys checked after each statement](deferred-keys-in-migration.md) |
| refusal | [No dry run showed why a migration had failed on an encrypted tenant](dry-run-never-shows-encrypted-tenants-error.md) |
| refusal | [The new command couldn't roll back through a worker of 0.4.0](new-command-cannot-roll-back-on-old-workers.md) |
| refusal | [During an upgrade a sound first `add` was refused, with advice that didn't work](old-command-cannot-add-golang-migrate-folder.md) |
| refusal | [A folder of Play's was refused for `;;` in a comment](play-comment-refuses-stored-folder.md) |
| refusal | [Prisma's push fails on a tenant that has had a fix](prisma-push-fails-after-fix.md) |
| refusal | [`backup restore` holds a template's tenant that had never run SQL](restore-holds-unused-tenant.md) |
| refusal | [`template create` asked for `--has`, which it lacks](template-is-told-to-use-flag-it-lacks.md) |
| refusal | [One unreadable record of a deleted tenant blocked every rollback](unreadable-deleted-record-blocks-roll-back.md) |
| minor | [A change of migrations answered early, if a worker noted a failure meanwhile](add-answers-before-tenants-are-looked-at.md) |
| minor | [A migration stayed stuck after its only stuck tenant was deleted](deleted-tenant-keeps-migration-stuck.md) |
| minor | [A dry run was billed to the tenants that it tried](dry-run-is-billed-to-tenant.md) |
| minor | [A rollback's dry run succeeded with a token that couldn't roll back](narrow-token-passes-roll-back-dry-run.md) |
| minor | [A `COMMIT` on a tenant that is behind says "run it again"](refused-commit-says-run-again.md) |
| minor | [`restore-cluster` ends the snapshot's sweep of migrations before its tenants are there](restore-cluster-drops-sweep.md) |
| minor | [Any change of the cluster record started a sweep's pass again](sweep-restarts-at-any-change.md) |
| minor | [A sweep could end while a tenant was still behind](sweep-takes-answer-of-earlier-plan.md) |

## imports

| Severity | Bug |
|---|---|
| loss | [In the shell, a comment that ended in CR hid the rest of a CREATE](cr-comment-hides-part-of-create.md) |
| loss | [A D1 dump that was cut short stayed half loaded](cut-d1-dump-half-loads.md) |
| loss | [A dump from D1 that was cut short loaded with no error](cut-d1-dump-loads.md) |
| loss | [A dump lost a table that only looked like part of a virtual table](dump-loses-table-named-like-a-shadow.md) |
| loss | [Exports and backups drop the rows of a tenant's own `libsql_migrations`, in a cluster that has no migrations](export-empties-own-list.md) |
| loss | [A gzipped file in WAL mode went through a pipe, and lost its last commits](gzip-hides-wal-mode.md) |
| loss | [An import from standard input lost the commits in a live -wal file](import-from-stdin-ignores-wal.md) |
| loss | [An import of a file that is in use held half of some transactions](import-of-live-file-is-torn.md) |
| loss | [A file in WAL mode was imported without the commits in its -wal file](wal-file-imports-as-empty.md) |
| wrong | [Following the advice to copy a file changed how its floats are spelled](advised-copy-changes-float-digits.md) |
| wrong | [The shell imported damaged UTF-16 as U+FFFD](csv-import-keeps-damaged-utf16.md) |
| wrong | [The shell split a file with semicolons at its commas](csv-import-splits-semicolon-file-at-commas.md) |
| wrong | [The import of a tenant's own dump had amounts that were a cent off](dump-changes-rounded-amounts.md) |
| wrong | [A dump that ended with a plain `ROLLBACK` was imported as an empty tenant](dump-that-rolls-back-imports-as-empty.md) |
| wrong | [The import of another program's dump had amounts that were a cent off](foreign-dump-loses-rounding.md) |
| wrong | [An import alters the values of an added text column](import-alters-added-column.md) |
| wrong | [An import from SQLite 3.40 changes rounded amounts by a cent](import-changes-rounded-amounts.md) |
| wrong | [An import dropped `"concurrent": false`](import-drops-concurrent-false.md) |
| wrong | [An import doesn't rebuild an index that reads text as a number](import-leaves-index-on-text-as-number.md) |
| wrong | [An import took an application's own function for Django's](import-takes-own-function-for-djangos.md) |
| wrong | [A large tenant's export gets no mark, so its import reads another default](large-export-alters-added-column.md) |
| wrong | [An imported index on an expression missed rows, or its file was called damaged](large-import-has-stale-index.md) |
| wrong | [A large import kept an index that disagreed with its table](large-import-keeps-wrong-index.md) |
| wrong | [An import of over 256 MiB with an index on an unknown function was accepted](large-import-with-unknown-function.md) |
| wrong | [A number that libSQL had stored as text wasn't found after an import](number-in-text-column-is-lost.md) |
| wrong | [Restoring a backup gave a trigger Django's function in place of its application's](restore-declares-djangos-functions.md) |
| wrong | [Scripts and queries read damaged UTF-16 as U+FFFD](script-keeps-damaged-utf16.md) |
| wrong | [The shell's `.import` could read another file, and store rows with foreign keys off](shell-import-reads-another-file.md) |
| wrong | [After the upgrade, a trigger's call of its application's function ran Django's](upgrade-gives-triggers-djangos-functions.md) |
| outage | [A dump of one long line took 2.4 GB of a worker's memory](one-line-dump-fills-memory.md) |
| refusal | [The shell refused a dump with a large blob in a first column](blob-ends-dump.md) |
| refusal | [The shell refused to dump a generated column that was sound](dump-refuses-sound-generated-column.md) |
| refusal | [A dump of DB Browser's failed on a foreign key](dump-with-drops-is-refused.md) |
| refusal | [A file that needed a missing function or module imported silently](import-needs-missing-function.md) |
| refusal | [A file that libSQL's ALTER COLUMN had changed was refused as damaged](libsql-altered-file-is-refused.md) |
| refusal | [An imported file with a misnamed index made a neighbour's query fail](misnamed-index-fails-a-neighbour.md) |
| refusal | [A file that needed its own tokenizer was called unusable, or imported silently](missing-tokenizer-is-not-named.md) |
| refusal | [A template was refused with advice to use an option that it lacked](template-lacks-import-options.md) |
| minor | [Watching temporary files made a large import five times slower](watched-reads-slow-imports.md) |

## tenants

| Severity | Bug |
|---|---|
| loss | [A worker that was cut off missed the proxy's reset, and purged the name's later tenant](cut-off-worker-misses-hang-up.md) |
| loss | [One damaged byte in a deleted tenant's record has the janitor erase its ten-year tag](damaged-settings-erase-kept-tag.md) |
| loss | [After storage had lost a tenant's head, a later deletion couldn't be undone](delete-after-store-loss-cannot-be-undone.md) |
| loss | [An abandoned administrative call with `Expect: 100-continue` ran late](expect-continue-skips-proof.md) |
| loss | [A fix could erase an earlier fix's key](fix-renames-earlier-key.md) |
| loss, **limit** | [A gateway can deliver an administrative call after its caller has given it up](gateway-delivers-abandoned-call.md) |
| loss | [After a partition, an abandoned purge arrived ahead of its hang-up](healed-link-delivers-abandoned-purge.md) |
| loss | [A tenant under a legal hold loses a group's tag that ends before it is sealed](held-tenant-loses-pending-tag.md) |
| loss | [A worker that returns from a partition erases deleted tenants by a retention that was raised meanwhile](janitor-goes-by-old-retention.md) |
| loss | [A view or a temporary trigger could swallow the keys of fixes](moved-keys-vanish.md) |
| loss | [An abandoned administrative call ran late if it came on a new connection](new-connection-skips-proof.md) |
| loss | [An old copy of storage forgets an undelete, and the tenant's tags then expire](old-copy-forgets-undelete.md) |
| loss | [An old copy of storage silently lifts a legal hold, and the held tenant is erased](old-copy-of-storage-lifts-legal-hold.md) |
| loss | [An open tenant would have gone on committing under a key that storage had lost](open-tenant-outlives-its-lost-key.md) |
| loss | [A worker that woke from a pause ran an old purge, and erased the name's later tenant](paused-worker-purges-later-tenant.md) |
| loss | [An abandoned administrative call ran late if it was pipelined behind another request](pipelined-call-skips-proof.md) |
| loss | [Purge, delete and other calls ignored their body](purge-and-delete-ignore-their-body.md) |
| loss | [A template rebuilt an FTS5 index from any table named NAME_content](template-reindexes-search.md) |
| loss | [Two runs of `tenant restore` that started with one new log restored tenants twice](two-runs-restore-tenants-twice.md) |
| loss | [A tenant's own tag with no end is erased though the tenant was undeleted](undeleted-tenant-loses-own-tags.md) |
| wrong | [An accepted loss silently takes commits from a group's tag that isn't sealed](accepted-loss-changes-pending-tag.md) |
| wrong | [An application can store the key of a fix that it never had](application-invents-fix-keys.md) |
| wrong | [A feed deleted rows that still existed, if a key had `COLLATE uint` or `decimal`](feed-deletes-rows-under-uint-collation.md) |
| wrong | [After a worker died, a fix reported few of the rows that it had changed](fix-report-disowns-its-own-changes.md) |
| wrong | [A time up to a minute ahead meant now](future-time-means-now.md) |
| wrong | [A large commit was dated before its upload, so a fork or restore to an earlier time contained it](large-commit-is-backdated.md) |
| wrong | [A legal hold turns a tag back into the deleted one that had its name](legal-hold-turns-tag-into-deleted-one.md) |
| wrong | [Two `tenant limits` commands undo each other](limits-undo-each-other.md) |
| wrong | [A listing's usage fell](listing-usage-falls.md) |
| wrong | [An export with a malformed point gave the present](malformed-point-exports-now.md) |
| wrong | [One name gives a deleted tenant's books to a read, and the live tenant's to a fork](one-tag-name-means-two-tenants.md) |
| wrong | [One worker's wrong clock misdates commits, so a restore to a time gives wrong data](one-wrong-clock-misdates-history.md) |
| wrong | [--at-txid 0100 restored txid 64](padded-txid-is-octal.md) |
| wrong | [A caller's proof of presence overwrote a byte of an earlier pipelined answer](prelude-corrupts-pipelined-answer.md) |
| wrong | [After an undelete, a resent request applied again](resend-after-undelete-applies-twice.md) |
| wrong | [A resent request applied again once a deleted tenant had come back at a tag](resend-at-deleted-tenants-tag-applies-twice.md) |
| wrong | [After an undelete, a resent `COMMIT` that had been applied was told to start again](resent-commit-refused-after-undelete.md) |
| wrong | [A restore that had applied could be answered `OUT_OF_RANGE`](resent-restore-is-refused.md) |
| wrong | [The log of a rehearsal makes `tenant restore` skip the real tenants](restore-log-passes-for-another-cluster.md) |
| wrong | [After a restore, a tenant whose schema cookie had wrapped kept its later schema](restore-wraps-schema-cookie.md) |
| wrong | [A restored cluster tags a deleted group's name at a time before the restore, and the tag lacks its tenants](restored-clusters-tag-omits-deleted-groups-tenants.md) |
| wrong | [A tag from a backup that was made before its sealing never matches its proof](restored-tag-fails-its-proof.md) |
| wrong | [A resumed fix said that it "was not started", though it had changed tenants](resumed-fix-says-not-started.md) |
| wrong | [A shred didn't say that backups have an undeleted tenant in the clear](shred-silent-on-undeleted-plain-tenant.md) |
| wrong | [A clock that is 0.9 s fast misdates commits](slightly-fast-clock-misdates-commits.md) |
| wrong | [A slow listing showed an open tenant's old hold as current](slow-listing-shows-old-troubles.md) |
| wrong | [The first attempt of a resent admin call landed late, and undid a newer call](stale-admin-resend.md) |
| wrong | [The status says that all is well beside a damaged head that a backup or a listing has met](status-misses-damaged-head.md) |
| wrong | [`--at-time 90m` counts back from the caller's clock](time-ago-goes-by-callers-clock.md) |
| wrong | [A listing's usage fell when a writer took its own next lease](usage-falls-at-a-writers-next-lease.md) |
| leak | [A tenant that goes to sleep while the retention is briefly raised keeps its history for the longer time](brief-raise-keeps-history.md) |
| leak | [A cold tenant keeps its history after the retention is lowered](cold-tenant-ignores-lower-retention.md) |
| leak | [A cold tenant keeps the files of its expired history](cold-tenant-keeps-expired-history.md) |
| leak | [A deleted tenant outlived a retention that was lowered](deleted-outlives-retention.md) |
| leak | [An undelete that fails keeps the deleted tenant's tags for good](failed-undelete-keeps-deleted-tenant-for-good.md) |
| leak | [A tenant that was being stored when its group was encrypted stayed plain for an hour](late-import-stays-plain.md) |
| leak | [A purge leaves a tenant's value on the stores, in a migration's error](purge-keeps-value-in-migration-error.md) |
| leak | [A purge left the late upload of an import that had failed and been repeated](purge-leaves-failed-imports-upload.md) |
| leak | [A purge leaves the files that an interrupted `restore-cluster` stored under the name](purge-leaves-interrupted-restore.md) |
| leak | [A purge left the files of an interrupted undelete](purge-leaves-interrupted-undelete.md) |
| leak | [An undelete that was under way brought a purged tenant back](purged-tenant-comes-back-by-undelete.md) |
| leak | [A tenant that is kept open by reads alone never expires its history](read-only-open-tenant-never-expires.md) |
| leak | [Creating a purged tenant's name again left its late upload in the bucket](recreated-name-keeps-late-upload.md) |
| leak | [A restored tenant keeps its history for a retention that has been lowered](restored-history-outlasts-retention.md) |
| leak, **open** | [A tenant that was once undeleted keeps its earlier tags after its final deletion](tags-of-once-undeleted-tenant-stay-for-good.md) |
| leak | [A template kept the words of deleted rows in FTS4 and external-content indexes](template-keeps-deleted-words.md) |
| leak | [An upload that landed over half a minute after a purge stayed in the bucket](upload-lands-after-purge.md) |
| outage | [One held tenant whose head is damaged keeps every group's tags from ending](held-tenants-damaged-head-stops-all-tags-ending.md) |
| refusal | [A tenant that can't be opened can be neither deleted nor purged](damaged-tenant-cannot-be-purged.md) |
| refusal | [A deleted tenant is refused to an undelete up to a second before its retention ends](deleted-tenant-expires-early.md) |
| refusal | [An encrypted tenant couldn't be forked if the two names had over 109 characters](encrypted-fork-fails-for-long-names.md) |
| refusal | [Expiry cuts short an export, a fork or a restore of the past](expiry-cuts-reads-of-the-past.md) |
| refusal | [One held tenant whose key is denied keeps every group's tags from ending](held-tenants-denied-key-stops-all-tags-ending.md) |
| refusal | [A restore that differs in more pages than its writer has room for never succeeds](large-restore-never-succeeds.md) |
| refusal | [With slow storage, several undeletes of one name undo each other, and all fail](rival-undeletes-undo-each-other.md) |
| refusal | [A fork that outlasted its source's idle time got 504](slow-fork-of-idle-tenant-gets-504.md) |
| refusal | [A tenant with many idempotency keys couldn't be brought back under its name](undelete-never-ends-with-many-keys.md) |
| refusal | [One new tenant that hasn't sent SQL yet fails every query of a closed month](unused-tenant-fails-query-at-tag.md) |
| minor | [A creation that died hid the name's deleted tenant from the listing for six hours](dead-creation-hides-deleted-tenant.md) |
| minor | [A fork and a move hang on a writer that has just gone deaf](deaf-writer-holds-fork-and-move.md) |
| minor | [A dry run passed on a tenant that takes no write](dry-run-passes-on-frozen-tenant.md) |
| minor | [A fork that was made in time waits past 10 s for its examination](examination-makes-fork-late.md) |
| minor | [A fix's report had gaps](fix-report-has-gaps.md) |
| minor | [A worker that dies as it makes a tenant can leave it in a deleted group](killed-creation-leaves-no-group.md) |
| minor, **damage** | [A tag that 0.6.0 has sealed differs from a backup's copy that has it as pending](tag-sealed-by-old-release-differs-from-pending-copy.md) |
| minor | [A write that its request undid keeps the tenant awake](undone-write-keeps-tenant-awake.md) |

## backups

| Severity | Bug |
|---|---|
| loss | [After an old copy of storage was accepted, backups keep the lost history's files, and are called sound](accepted-copy-poisons-backups.md) |
| loss | [After an accepted loss, the continuous backup dropped the commits that only it had](accepted-loss-erases-backed-up-commits.md) |
| loss | [A single run deleted the days that the service's `--keep-days` kept](advised-run-prunes-kept-days.md) |
| loss | [A backup passes as whole, though its files are archived and can't be read](archived-backup-passes-as-whole.md) |
| loss | [The copy of a deleted tenant lacked its last commits](aside-lacks-last-commits-before-deletion.md) |
| loss | [A backup skipped the last commits of a deleted tenant that had gone back](aside-misses-commits-after-going-back.md) |
| loss | [A backup copied a damaged file from S3, and every command called it sound](backup-copies-damage-as-sound.md) |
| loss | [When storage lost a file, the backup dropped its own copy and said that all was sound](backup-drops-file-that-storage-lost.md) |
| loss | [A backup silently drops a deleted tenant's ten-year tags when storage has lost them](backup-drops-kept-tags-that-storage-lost.md) |
| loss | [A backup that succeeded lacked commits from before it began](backup-joins-earlier-checkpoint.md) |
| loss | [A backup succeeds without tenants whose slots have just moved](backup-lacks-tenants-after-move-from-cut-off-group.md) |
| loss | [A backup left out a live tenant whose delete had reached one store](backup-omits-tenant-whose-delete-failed.md) |
| loss | [A cluster that is restored from an earlier snapshot lacks later legal holds](cluster-from-earlier-snapshot-drops-legal-hold.md) |
| loss | [For up to an hour, a continuous backup has no state with a deleted tenant's group tag](continuous-backup-lacks-deleted-tenants-pending-tag.md) |
| loss | [A tenant that was deleted during a run was set aside as of the run before](deletion-during-run-lacks-last-commits.md) |
| loss | [A deletion that is undone still costs the last copy of a tag with no end](deletion-lets-prune-take-lost-tag-at-once.md) |
| loss | [One blank reply from S3 gave a hollow backup that passed its check](empty-listing-hollows-backup.md) |
| loss | [After a restore from a continuous backup, expiry deleted a file that the tenant needed](expiry-deletes-restored-tenants-live-file.md) |
| loss | [A backup gave up a deleted tenant's last commits if one fetch of them failed](failed-fetch-drops-deleted-tenants-last-commits.md) |
| loss | [After a failed import of a reserved name, the janitor erases the tenant that `restore-cluster` brings back](failed-import-erases-restored-tenant.md) |
| loss | [With a short retention, a continuous backup lost commits that it had](follower-drops-commits-before-pruning.md) |
| loss | [A continuous backup drops a group's tag that storage has lost, with no prune](follower-drops-lost-group-tag.md) |
| loss | [A follower replaced a sound copy with one that lacked a large commit's file](follower-ignores-files-that-the-log-needs.md) |
| loss | [A continuous backup ignored commits under a lease number that was used again](follower-ignores-reused-lease.md) |
| loss | [A continuous backup never copied a template that was made again](follower-keeps-lost-template.md) |
| loss | [A continuous backup skipped a deleted tenant's last commits, if the tenant had gone back](follower-misses-commits-after-going-back.md) |
| loss | [A continuous backup never fetches history that was briefly out of reach](follower-never-fetches-missed-history.md) |
| loss | [A continuous backup stayed healthy after its place had lost objects](follower-overlooks-lost-objects.md) |
| loss | [A tenant that had been idle for longer than the retention couldn't be backed up](idle-tenant-cannot-be-backed-up.md) |
| loss | [An interrupted restore of a lost tenant made the backup drop that tenant](interrupted-restore-drops-tenant-from-backup.md) |
| loss | [The keys' backup missed a change of master key whose command had failed](keys-backup-misses-a-failed-change.md) |
| loss | [A large backup exits with 0 though its snapshot can't be restored](large-backup-succeeds-though-it-cannot-restore.md) |
| loss | [A head that reached only one store counts as restored](lone-head-counts-as-restored.md) |
| loss | [The backup drops a kept tag once storage has lost its deleted tenant's record](lost-record-of-deleted-tenant-erases-kept-tag.md) |
| loss | [An old copy of storage forgets a keys' place, and the status frees a master key that it needs](old-copy-forgets-keys-place.md) |
| loss | [An old copy of storage forgets an undelete, and the prunes then take the tenant's tags](old-copy-forgets-undelete-in-guides-order.md) |
| loss | [A prune by 0.4.0 empties the copies that were set aside, and later prunes fail](old-prune-guts-asides-and-blocks-pruning.md) |
| loss | [An earlier namesake's tombstone made the backup drop a tenant that nobody had deleted](old-tombstone-drops-later-tenant-from-backup.md) |
| loss | [One unreadable file stopped the copy of the audit log](one-audit-file-stops-the-copy.md) |
| loss | [A plain `tag delete` gives up the last copy of another tag of that name](plain-tag-delete-gives-up-kept-tag.md) |
| loss | [Pruning deleted files that Paddock never wrote](prune-deletes-foreign-files.md) |
| loss | [After one lost object, a prune deleted sound files of a snapshot that it kept](prune-deletes-kept-files-after-one-lost-object.md) |
| loss | [Pruning a place that was also the cluster's storage deleted the live tenants' files](prune-deletes-live-storage.md) |
| loss | [A prune erases commits of a tenant that is under a legal hold](prune-erases-held-tenants-commits.md) |
| loss | [A prune erases the last copy of a group's tag that storage has lost](prune-erases-lost-group-tag.md) |
| loss | [A prune erases the tags of a tenant whose head has vanished](prune-erases-replaced-copys-tags.md) |
| loss | [A prune deletes snapshots under a legal hold](prune-ignores-new-hold.md) |
| loss | [After a prune of a directory, a power cut can bring back a snapshot without its files](prune-syncs-no-deletion.md) |
| loss | [A prune destroyed the last sound copy of a tag whose deleted tenant's record was damaged](prune-takes-kept-tag-of-damaged-record.md) |
| loss | [A prune deleted the last whole snapshot while a loss was being mended](prune-takes-last-whole-snapshot.md) |
| loss | [Beside a continuous backup, purging a tenant and restoring it lost up to an hour](purge-and-restore-loses-the-last-hour.md) |
| loss | [A run of `restore-cluster` that was refused chooses the snapshot for the next](refused-restore-chooses-the-snapshot.md) |
| loss | [A tenant that is renamed during a backup is restored under neither name](renamed-tenant-is-in-no-snapshot.md) |
| loss | [A restore that was run again after the keys' volume was mounted never copied deleted tenants' keys](repeated-restore-skips-deleted-tenants-keys.md) |
| loss | [After a failed import of a name, `restore-cluster` can succeed without that tenant's files](rerun-restores-tenant-without-files.md) |
| loss | [A restarted follower drops commits that only it had, with no prune](restarted-follower-drops-expired-commits.md) |
| loss | [After one blank listing, restore-cluster replaced a live cluster's keys](restore-cluster-overwrites-live-keys.md) |
| loss | [A restore without a template counts its tenants as restored, and backups of them succeed](restore-without-template-breaks-tenants.md) |
| loss | [A restored cluster erases the tags of a tenant that was undeleted](restored-cluster-erases-undeleted-tenants-tags.md) |
| loss | [A restored cluster forgot recent forks, so a rotation left them behind](restored-cluster-forgets-forks-of-keys.md) |
| loss | [A restored cluster and its backups lack a deleted tenant's ten-year tag](restored-cluster-lacks-deleted-tenants-kept-tag.md) |
| loss | [`backup restore` put a copy under a retired master key](restored-copy-gets-retired-master-key.md) |
| loss | [A rotation said nothing of the keys that only their backup has](rotation-silent-on-keys-that-storage-lost.md) |
| loss | [A run that overlapped another left later snapshots naming files that were gone](second-run-poisons-backups.md) |
| loss | [A backup's second scan took a deletion, so archived books were under no name](second-scan-drops-renamed-tenant.md) |
| loss | [If runs were further apart than the retention, a tenant that had gone back wasn't set aside](short-retention-skips-set-aside.md) |
| loss | [A shred destroys a ten-year tag that it didn't name, if only the backup has that](shred-destroys-kept-tag-that-only-backup-has.md) |
| loss | [A shred in a restored cluster destroyed kept tags without asking](shred-destroys-tags-left-in-a-backup.md) |
| loss, **open** | [A continuous backup that is behind drops a group's tag that storage has lost](stopped-part-lets-follower-drop-lost-tag.md) |
| loss | [A continuous backup skipped what changed while its machine was suspended](suspended-follower-leaves-a-gap.md) |
| loss | [A sweep could delete a part of the past of a tenant whose long log 0.4.0 had restored](sweep-misses-late-files-of-long-restore.md) |
| loss | [A tenant that is restored under its name loses its own tags](tenant-restored-under-its-name-loses-own-tags.md) |
| loss | [`--without` takes sound pages from a tenant that is in use](without-drops-what-a-tenant-uses.md) |
| loss | [Giving up a template took its sound pages from the tenants that the restore kept](without-template-drops-sound-pages.md) |
| wrong | [A deleted tenant's copy was refused for a version that it didn't have](aside-blames-amended-copy.md) |
| wrong | [A deleted tenant's copy forgot that its migration had been amended](aside-forgets-that-migration-was-amended.md) |
| wrong | [A deleted tenant's copy passed a bad migration off as the amended one](aside-passes-bad-migration-as-amended.md) |
| wrong | [A backup gives a group's deleted tag in place of the one that replaced it](backup-gives-deleted-tag-for-its-replacement.md) |
| wrong | [A continuous backup's lag could be that of other places](backup-lag-of-another-place.md) |
| wrong | [One wrong clock made a continuous backup's lag optimistic](backup-lag-trusts-one-clock.md) |
| wrong | [One tenant that was restored from before an amendment passed for having it](backup-restore-passes-old-copy-as-amended.md) |
| wrong | [A run succeeded, and copied no keys, once the object `key-place` was gone](backup-succeeds-without-its-keys.md) |
| wrong | [A run could copy a cold head that was never settled](backup-takes-unsettled-cold-head.md) |
| wrong | [`backup check --pages` passed a backup whose deleted tenants' tags couldn't be decrypted](check-passes-deleted-tenants-unreadable-tags.md) |
| wrong | [A backup can pair a tenant's earlier copy with an amended plan](earlier-copy-predates-amended-plan.md) |
| wrong | [An export or a fork at a time lacked earlier commits, if the tenant came from a continuous backup](folded-checkpoint-misdates-history.md) |
| wrong | [A continuous backup's snapshots turned off the warning about `--every` in a second place](follower-silences-overdue-snapshots.md) |
| wrong | [An interrupted backup forgets that a tenant has lost history](interrupted-backup-forgets-gap.md) |
| wrong | [After its place went back to a copy, the status overruled the follower's true lag](lag-outlives-place-that-went-back.md) |
| wrong | [A lagging copy passed as amended, after a rollback by hand](lagging-copy-passes-as-amended-without-mark.md) |
| wrong | [A lost part of a backup's audit log was neither noticed nor copied again](lost-audit-bundle-goes-unnoticed.md) |
| wrong | [A restore could report success for a tenant whose files the place had lost](mending-backup-hides-lost-files.md) |
| wrong | [The warning about a missed tenant gave its checkpoint's time as that of its last commit](missed-tenant-is-misdated.md) |
| wrong | [A tenant that a run had missed was restored from an older state, without a word](missed-tenant-restored-stale.md) |
| wrong | [`backup missing` said that everything was restored, though the old cluster had other commits](missing-overlooks-commits-after-accepted-loss.md) |
| wrong | [`backup missing` said that everything was restored, though a tenant was left out](missing-overlooks-given-up-tenant.md) |
| wrong | [The status forgets a dead backup once another starts in a new place](new-place-hides-silent-backup.md) |
| wrong | [A group's tag that was deleted and made again is read as the old one](replaced-tag-is-read-as-the-old-one.md) |
| wrong | [After `backup restore` under the same name, a resent request applied again](resend-after-backup-restore-applies-twice.md) |
| wrong | [A restored cluster refused a resent COMMIT that it had](resent-commit-refused-after-restore.md) |
| wrong | [The status gave a lag for a continuous backup that couldn't be restored](restarted-part-unfinishes-the-backup.md) |
| wrong | [A cluster that is restored between a rollback and its amendment keeps the bad rows in some tenants](restore-between-rollback-and-amend-keeps-bad-rows.md) |
| wrong | [`restore-cluster` restores a name that was misspelt in `--without`, and misreports what earlier runs did](restore-cluster-misreports.md) |
| wrong | [restore-cluster reported success and restored nothing, where the tenants had been deleted](restore-cluster-restores-nothing.md) |
| wrong | [A restore of the cluster brought back a deleted tenant that its run had missed](restore-revives-deleted-tenant-that-was-missed.md) |
| wrong | [A restored cluster passes a bad migration as amended, if the plan never noted its rollback](restored-cluster-misses-unnoted-rollback.md) |
| wrong | [A restored cluster's query at a tag silently leaves out its deleted tenants](restored-tag-leaves-out-deleted-tenants.md) |
| wrong | [After a restore from a continuous backup, a month's tag silently lacks a deleted tenant](restored-tag-silently-lacks-earlier-deletion.md) |
| wrong | [After an interrupted backup, the next snapshot had tenants twice](resumed-backup-doubles-tenants.md) |
| wrong | [With `backup run --every` to two places, the death of one was never reported](second-series-silences-dead-backup.md) |
| wrong | [A snapshot that lacked a tenant's template succeeded, and passed its check](snapshot-lacks-its-tenants-template.md) |
| wrong | [A snapshot lacked the tags of a tenant that had just been deleted](snapshot-misses-a-late-deletions-tags.md) |
| wrong | [A snapshot paired a bad migration's rows with the amended plan](snapshot-pairs-bad-migration-with-amended-plan.md) |
| leak | [A cluster that is restored from an earlier snapshot stores a customer's new rows in the clear](cluster-from-earlier-snapshot-drops-customers-key.md) |
| leak | [A cluster from an earlier snapshot serves a tenant that was undeleted and then shredded](earlier-snapshot-drops-undeleted-tenants-key-and-shred.md) |
| leak, **open** | [A tag that has ended by `tag keep` keeps purged tenants in the backup](ended-tag-keeps-purged-tenants-in-backup.md) |
| leak | [A shredded key stayed in a bucket whose versioning was suspended](keys-backup-keeps-shredded-key.md) |
| leak | [A tenant that a backup missed was given its purged namesake's books](missed-tenant-keeps-purged-namesake.md) |
| leak | [A prune could leave an erased tenant in the place without a word](prune-hides-what-it-kept.md) |
| leak | [A copy from a backup was plain, though its tenant had since got a master key](restored-copy-lacks-a-later-master-key.md) |
| leak | [A reused name keeps purged tenants in the backup for good](reused-name-keeps-purged-tenants-in-backup.md) |
| leak | [A shred just before an accepted loss never reaches the keys' place](shred-before-accepted-loss-never-reaches-backup.md) |
| leak, **open** | [A shred by a worker of 0.6.0 may not reach the keys' backup that this release makes](shred-by-old-release-never-reaches-new-backup.md) |
| leak | [A key that was copied during its shred stayed in the keys' place](shred-misses-key-copied-beside-it.md) |
| leak | [A shred missed the keys that storage had lost](shred-misses-keys-that-storage-lost.md) |
| leak | [With damaged waivers, a shred reports success and never reaches the keys' backup](shred-succeeds-without-its-waiver.md) |
| leak | [Of many shreds between two backups, the first never reach the keys' place](shreds-push-out-their-waivers.md) |
| outage | [One archived file ends a tenant's backups for good](archived-file-ends-tenants-backups.md) |
| outage | [No command gives a held, deleted tenant from a backup](backup-cannot-give-held-deleted-tenant.md) |
| outage | [A backup's program ignored the cluster's level](backup-ignored-the-level.md) |
| outage | [A backup run started hundreds of checkpoints at once, and none finished](backup-run-floods-slow-storage.md) |
| outage | [One part of the index that was cut short made every later run fail](cut-index-ends-backups.md) |
| outage | [A damaged part of the index keeps a restore from ever ending](damaged-index-never-ends-a-restore.md) |
| outage | [One damaged key kept a cluster's restore from ever finishing](damaged-key-blocks-a-restore.md) |
| outage | [One damaged tenant stops every listing during a restore](damaged-tenant-stops-listings-in-a-restore.md) |
| outage | [With continuous backups to two places, `upgrade finish` overlooked one on the earlier release](finish-overlooks-second-follower.md) |
| outage | [A continuous backup copied a tenant that it couldn't finish again every 30 s](follower-recopies-missed-tenant-without-end.md) |
| outage | [A follower that failed to start on a full place blocked every prune](full-place-cannot-be-pruned.md) |
| outage | [A cluster with many migrations can't be restored](many-migrations-stop-restore-cluster.md) |
| outage | [One tenant with a damaged file stopped the backup of every tenant](one-damaged-tenant-stops-all-backups.md) |
| outage | [On S3, one tenant whose head couldn't be read stopped the backup of every tenant](one-unreadable-head-stops-all-backups.md) |
| outage | [An idle tenant whose lease nobody holds fails every backup](orphan-lease-fails-every-backup.md) |
| outage, **open** | [A continuous backup in several parts lacks a tenant that is being renamed](parts-lack-renamed-tenant.md) |
| outage | [A restore from a read-only place could never end, once the follower had dropped its tips](read-only-restore-loses-its-tips.md) |
| outage | [A `restore-cluster` that can't restore one name never finishes, and the status never clears](restore-cluster-never-finishes.md) |
| outage | [`restore-cluster` restores nothing while one worker is down](restore-needs-every-worker.md) |
| outage | [A restore can't be given new keys or another path once the workers have lost the place](restore-rerun-needs-the-old-keys.md) |
| outage | [A group of six made no backups after a holder restarted while another was down](six-stores-make-no-backups.md) |
| outage | [One stuck takeover failed the backup of every tenant](stuck-takeover-fails-every-backup.md) |
| outage | [Once a half restored name has been purged, it ends every run of `restore-cluster`](swept-name-stops-restore-cluster.md) |
| outage | [A layer that was cut short in a bucket kept the continuous backup from starting](truncated-layer-stops-follower.md) |
| outage | [Hundreds of tenants that wait hold up a backup run for the healthy ones](waiting-tenants-slow-a-backup-run.md) |
| outage | [A few hundred tenants that waited kept a continuous backup from copying healthy ones](waiting-tenants-starve-the-follower.md) |
| refusal | [The refusal of a deleted tenant's copy gave a `--has` that was refused too](aside-plan-lacks-later-migration.md) |
| refusal | [A deleted tenant's copy was refused, though it had rightly kept a migration's first version](aside-refused-for-kept-version.md) |
| refusal | [A deleted tenant's copy refused every time since the snapshot before](aside-refuses-times-it-has.md) |
| refusal | [A restore or an import refuses a sound tenant whose virtual column fails on one row](backup-restore-refuses-generated-column.md) |
| refusal | [backup restore refused a tenant of over 10 GB](backup-restore-refuses-over-10-gb.md) |
| refusal | [backup restore refused tenants that Paddock itself had made](backup-restore-refuses-sound-tenants.md) |
| refusal | [One tenant with over about 36,000 files made restore-cluster fail](hot-tenant-breaks-restore-cluster.md) |
| refusal | [A bucket with Object Lock took no backup](locked-bucket-takes-no-backup.md) |
| refusal | [One damaged head stops the whole prune, and damaged waivers stop a name's purges](one-damaged-head-stops-every-prune.md) |
| refusal | [One paused worker fails `restore-cluster`, which then advises a purge](paused-worker-fails-restore-cluster.md) |
| refusal, **open** | [A purged tenant's key fails every backup that has no place for keys](purged-tenants-key-fails-every-backup.md) |
| refusal | [A cluster's restore leaves out the tenants of a lost template whose name was used again](restore-leaves-out-tenants-of-lost-template.md) |
| refusal | [A run beside a continuous backup missed a tenant that had just been mended](run-beside-follower-misses-mended-tenant.md) |
| refusal | [With a bucket that takes 300 ms to answer, every backup of 1,000 tenants fails](slow-bucket-stops-backups.md) |
| refusal | [On a slow link, a backup in S3 could never be restored](slow-link-never-restores.md) |
| refusal | [After all parts of a continuous backup had stopped, `backup run` said to stop them all](stopping-parts-fails-the-last-backup.md) |
| minor | [A continuous backup missed files of the audit log if an hour had as many as before](audit-copy-compares-only-counts.md) |
| minor | [A backup that has lost part of its audit log passes its check](backup-check-overlooks-audit-log.md) |
| minor | [`backup check --json` listed no problem for lost events](check-json-omits-lost-events.md) |
| minor | [A `backup restore` that is cut off after its upload leaves the tenant without its limits](cut-restore-loses-limits.md) |
| minor | [One run with a clock that was ahead stopped pruning until that date](future-snapshot-ends-pruning.md) |
| minor | [A resent note of a backup could put back an older time and schedule](late-note-ages-backup.md) |
| minor | [If the day's first run missed a tenant, nothing was pruned that day](missed-tenant-stops-pruning.md) |
| minor | [A restore that began with `--no-fence` set no fence when it was run again without it](rerun-without-no-fence-sets-no-fence.md) |
| minor | [Any trouble in a batch makes the copying of a large tenant start again](restore-starts-large-tenants-again.md) |
| minor | [The status reported a stopped follower for good, although its advice had been followed](stopped-follower-stays-in-the-status.md) |

## replication

| Severity | Bug |
|---|---|
| loss | [Accepting a loss while the old workers still run gives two writers](accepted-loss-leaves-two-writers.md) |
| loss | [`accept-loss` spared an old worker whose replacement hadn't enrolled](accepted-loss-spares-old-worker.md) |
| loss | [Damage earlier in a segment loses sound records that a takeover had counted](damage-before-a-record-loses-it.md) |
| loss | [A record whose fsync had failed counted as on disk after the restart](failed-fsync-is-trusted-after-restart.md) |
| loss | [A start that found its log damaged gave up the evidence before it had noted the damage](failed-start-forgets-log-damage.md) |
| loss | [On S3, a two-minute-old copy of an idle worker's disk could pass for the real one](idle-workers-old-disk-passes.md) |
| loss | [A failed fsync in the log's upkeep is put off](log-upkeep-hides-its-failure.md) |
| loss | [A log's first segment could go missing unnoticed, and its tenants' commits with it](lost-first-segment-passes-unnoticed.md) |
| loss | [Old copies of quiet workers passed for current, and a tenant lost every commit since its checkpoint](old-copies-of-quiet-workers-lose-commits.md) |
| loss | [Two workers' old copies passed after a standby was replaced, and lost commits that all three disks had](old-copies-pass-after-lease-change-and-drop-commits.md) |
| loss | [A failover in one write could go on from an old copy of the bucket](one-write-failover-misses-old-bucket.md) |
| loss | [Two workers that go back to recent copies of their disks lose commits unnoticed](recent-copies-lose-commits.md) |
| loss | [`node remove` gave up a tenant's last copy without consent](remove-misses-emptied-member.md) |
| loss | [A rewritten record lets a damaged replica pass for whole](rewritten-record-proves-damaged-replica.md) |
| loss | [A worker that stopped on SIGTERM could commit a receipt without its rows](sigterm-commits-receipt-without-data.md) |
| loss, **limit** | [A machine's snapshot that includes its memory can pass for current, and lose commits](snapshot-with-memory-loses-commits.md) |
| loss | [A takeover counted damaged logs as copies, and the one sound copy was dropped](takeover-trusts-unread-log.md) |
| wrong | [With commits on three disks, a copy of a running worker allows stale reads](copy-of-running-worker-allows-stale-reads.md) |
| wrong | [A notice of a changed tenant could name a commit that later disappeared](notice-names-commit-that-disappears.md) |
| wrong | [A read through the proxy missed an acknowledged write while the old writer went to sleep](proxy-reads-stale-from-sleeping-writer.md) |
| leak | [The proxy served a deleted tenant's rows, even for a new tenant of its name](proxy-reads-deleted-tenant.md) |
| outage | [A node's links freeze when a connection becomes its own twin](connection-is-its-own-twin.md) |
| outage | [A writer's standbys don't take over once their logs are full](full-standby-logs-block-failover.md) |
| outage | [A request that meets its own worker's disk just after it has hung may get no answer](hung-disk-holds-large-requests.md) |
| outage | [A worker whose disk hangs stays ready, and leaves requests unanswered](hung-disk-stays-ready.md) |
| outage | [A write to the spill file or the disk cache that alone hangs is never noticed](hung-page-write-goes-unnoticed.md) |
| outage | [A worker whose disk finishes no read keeps its tenants, and the status is well](hung-reads-keep-tenants-down.md) |
| outage | [A read of a temporary file that hangs is never noticed](hung-temp-read-goes-unnoticed.md) |
| outage | [A writer whose uploads are far too slow never steps aside while its tenant's writes are large](large-writes-hide-slow-uplink.md) |
| outage | [Idle tenants' marks rewrite each other until the log is full](marks-fill-the-log.md) |
| outage | [A writer whose link drops only large packets is never replaced](mtu-black-hole-no-failover.md) |
| outage | [While one group of stores is down, tenants of a healthy group get 429 from a log that is under half live](other-groups-outage-refuses-writes.md) |
| outage | [A worker with no room to replay a tenant's log keeps the tenant, and never serves it](replay-without-room-keeps-lease.md) |
| outage | [A tenant still waits after its workers get their own disks back](returned-disks-count-as-copies.md) |
| outage | [A connection that a link takes up again drops all its messages](reused-connection-drops-all-messages.md) |
| outage | [With every disk slow, a change of standbys stops a tenant's commits](slow-disks-stop-commits.md) |
| outage | [A change of standbys stops a tenant's commits until a slow disk has read its whole log](slow-log-read-stops-commits.md) |
| outage, **open** | [A tenant on three disks can still need an operator after a power cut](staggered-power-cut-needs-operator.md) |
| outage | [With the coordinators down, standbys that know nothing of each other never take over](standbys-that-never-met.md) |
| outage | [On a tight disk the cache evicts what it has just fetched ahead, and a failover takes 20 to 40 s, while the status is well](tight-cache-evicts-its-prefetch.md) |
| outage | [A standby with under 704 MiB free caches nothing, and a failover to it takes 40 s, while the status is well](tight-disk-stalls-failover.md) |
| outage | [A tenant waits without bound when its writer is gone and a standby has restarted](unbounded-wait-standby-restarted.md) |
| refusal | [A move turns a committed write with a large answer into a 504](move-drops-delegated-answer-of-commit.md) |
| refusal | [After a writer's short pause, a SELECT that is reading pages gets 504](pause-cuts-off-page-reads.md) |
| refusal | [The death of a standby failed a large commit](standby-crash-fails-large-commit.md) |
| minor | [An answer could leave unproved on its caller's word](exit-trusts-that-others-proved-an-answer.md) |
| minor | [On three disks, a late standby held reads too long, and cost tenants their mark after it was back](late-standby-holds-reads-too-long.md) |
| minor | [Each move restarts the checkpoint timer, so a commit may never reach storage](moves-postpone-checkpoint.md) |
| minor, **open** | [A paused standby holds up all of a tenant's writes for a second](paused-standby-holds-writes-for-a-second.md) |
| minor | [With 24,000 open tenants, `redundant` takes over 30 s to return](redundancy-returns-late-with-many-tenants.md) |
| minor | [A writer swapped a standby for itself, again and again](swap-chooses-the-same-standby.md) |
| minor | [After a swap of standbys, the status could say "not redundant" though nothing had failed](swap-counts-as-repair.md) |

## storage

| Severity | Bug |
|---|---|
| loss | [An old copy of storage that is swapped in quickly is served for some seconds](brief-swap-of-storage-is-served.md) |
| loss | [A value with eight chosen bytes made a checkpoint drop its update](checkpoint-drops-update-with-same-page-hash.md) |
| loss, **limit** | [A copy of storage that lacks only its last second passes while both workers that knew of it are off](copy-passes-while-its-last-writer-is-off.md) |
| loss | [A flipped bit in a worker's temporary files was served, committed and stored](damaged-journal-is-committed.md) |
| loss | [One blank reply from S3 erased a deleted tenant that should have been kept](empty-listing-erases-deleted-tenant.md) |
| loss | [One flipped bit in a bucket deletes a live tenant, and its files are then erased](flipped-bit-in-bucket-deletes-tenant.md) |
| loss | [A held tenant can be purged after storage has gone back and every worker has lost its disk](hold-is-forgotten-with-every-disk.md) |
| loss | [The list of open tenants could leave out a lease that a claim had found](index-omits-a-claimed-lease.md) |
| loss | [A log that Pebble kept for reuse proves an index that has lost its tables](kept-log-proves-empty-index.md) |
| loss | [Giving memory back empties other cached pages where the kernel's pages are large](large-kernel-pages-empty-cached-pages.md) |
| loss | [A copy of storage that lacked only its last second passed after every worker had crashed](last-seconds-copy-of-storage-passes.md) |
| loss | [A mover's late publish of the map undoes the first group's return to a copy, and new commits are lost](late-map-brings-back-lost-history.md) |
| loss | [The cluster erases a deleted tenant's files once the bucket has lost its record](lost-record-lets-new-tenant-erase-kept-files.md) |
| loss | [After whole hosts go back to a snapshot, a purge can erase a tenant whose hold was lost](machines-snapshot-lets-purge-take-held-tenant.md) |
| loss, **open** | [An old copy of storage lacks a group's tag that was made after it](old-copy-lacks-later-group-tag.md) |
| loss | [An old copy of storage silently lost the commit of a tenant that had just woken](old-copy-loses-woken-tenants-commit.md) |
| loss | [An old copy of the bucket is taken for the original](old-copy-of-storage-accepted.md) |
| loss | [After an outage, running workers take writes on an old copy of storage for seconds](old-copy-served-after-outage.md) |
| loss | [An old copy of storage silently shortens a tenant's own tag](old-copy-shortens-own-tags-keep.md) |
| loss | [After a move of slots, an old copy of a later group of stores is served, and the status is well](old-group-passes-after-move.md) |
| loss | [An old landmark could still displace the newest](old-landmark-displaces-the-newest.md) |
| loss | [Running workers serve an old copy of a later group of stores, and their writes end the alarm](old-later-group-is-served.md) |
| loss | [A group that is added again, after storage has gone back, replaces new commits with those that were given up](readded-group-brings-back-lost-history.md) |
| loss | [After a restart of all workers, an old copy of a later group was served](restarted-fleet-serves-an-old-group.md) |
| loss | [A later group that is put back to before a seal serves those slots for a moment](restored-group-serves-sealed-slots.md) |
| loss | [A rotation counted a key that only one store had wrapped again](rotation-counts-unsettled-key.md) |
| loss | [A look at a cold tenant let an old copy of its group pass](settled-head-hides-an-old-group.md) |
| loss | [When S3 hung up, a page read as zeros, and the zeros were committed](storage-eof-reads-as-zeros.md) |
| loss | [A full store that gets room during a publish takes a map that it should refuse](store-with-new-room-takes-unclaimed-map.md) |
| loss | [Two stores on empty directories serve on without confirmed writes](two-empty-stores-lose-writes.md) |
| loss | [At the upgrade from 0.1.0, two stores on empty directories serve on without confirmed writes](upgrade-with-two-empty-stores.md) |
| loss | [A wake wrote its head on an old copy of the bucket before it looked](wake-overwrites-evidence-of-old-bucket.md) |
| wrong | [A reused key got the first answer, if the two bodies had one hash](key-reuse-passes-with-equal-hash.md) |
| wrong | [A listing called a head settled that a later claim could miss](listing-settles-too-soon.md) |
| wrong | [Listings and queries across tenants answered from an old copy of a later group](listing-shows-an-old-group.md) |
| wrong | [A query misses commits and new tenants just after their slots have moved](query-misses-commits-just-after-slots-move.md) |
| wrong | [Packs that were brought back never reached a store that had caught up without them](restored-packs-never-reach-a-peer.md) |
| wrong | [A store passed over the head of a slot that had returned](returned-head-is-passed-over.md) |
| wrong | [The status says that all is well after requests have failed on a damaged record](status-misses-record-that-fails-a-listing.md) |
| wrong | [On a bucket that lists its keys out of order, listings missed tenants](unordered-bucket-hides-tenants.md) |
| leak | [A store that missed a slot's whole absence kept the files that were deleted meanwhile](absent-store-keeps-purged-files.md) |
| leak | [A drained store said that it had erased everything while its disk still had keys and files](drained-store-says-erased-too-soon.md) |
| leak | [A store forgets a hole that it failed to punch, so purged bytes stay on its disk](failed-hole-is-forgotten.md) |
| leak | [A thousand names that the janitor couldn't tidy stopped every purge](failing-names-starve-the-janitor.md) |
| leak | [A new group that fills up during a move keeps its copies of purged tenants](full-group-keeps-purged-tenant.md) |
| leak | [A full store never takes the deletions that it missed](full-store-never-takes-deletions-that-it-missed.md) |
| leak | [A store kept the old heads of tenants that had moved to another group](moved-slot-keeps-old-heads.md) |
| leak | [An old copy of storage silently undoes `tenant key set`](old-copy-undoes-tenants-own-key.md) |
| leak | [On S3, one tenant whose head couldn't be read stopped every other tenant's purge](one-damaged-head-stops-all-purges.md) |
| leak, **open** | [A purge leaves a deleted tenant's files once the bucket has lost its record](purge-leaves-files-of-lost-record.md) |
| leak | [A purged tenant stays on a new group's stores if another group is added during a stuck move](purge-misses-passed-over-group.md) |
| leak | [A purged tenant stays on the new group's stores for as long as its batch is stuck](purge-misses-waiting-batch.md) |
| outage | [After the loss of two stores is accepted, tenants whose files are missing never open, and the status says that all is well](accepted-store-loss-strands-tenants.md) |
| outage | [A chosen value made undelete, fork and `backup restore` fail](chosen-value-blocks-undelete.md) |
| outage | [With storage down, a concurrent transaction's INSERT holds up small commits](concurrent-insert-blocks-commits-without-storage.md) |
| outage | [A new store that is cut from the old group keeps slots sealed for as long as the cut lasts](cut-mover-keeps-slots-sealed.md) |
| outage | [After idle connections to S3 had died, a sleeping tenant was refused for 45 s](dead-s3-connections-stall-wakes.md) |
| outage | [With stores 200 ms away or more, small imports fail, and from 300 ms so do cold tenants' requests](distant-stores-fail-imports.md) |
| outage | [While the first group of stores is down, no other group's tenants open or fail over](first-group-outage-stops-all-groups.md) |
| outage | [Adding a group, the remedy for full stores, trips over files that only one store took](full-group-cannot-move.md) |
| outage | [One full store of the first group stalls a move of slots, and keeps slots sealed](full-store-stalls-move.md) |
| outage | [With full stores, a purge and a revocation wait behind a checkpoint](full-stores-block-purge-and-revocation.md) |
| outage | [After a restart, full stores can neither delete nor give slots to a new group](full-stores-never-catch-up.md) |
| outage | [With storage down, an open tenant whose pages are cached can't commit with a key](keyed-write-on-cached-pages-needs-storage.md) |
| outage | [An upgraded spare store that is killed as its group is added takes its peers for lost](killed-spare-store-accuses-peers.md) |
| outage | [With storage down, a large write holds up its tenant's small commits](large-write-blocks-small-commits-without-storage.md) |
| outage | [With full stores, one large write starves its tenant's small ones](large-write-keeps-turn-while-stores-are-full.md) |
| outage | [A batch that was sealed from a copy until its restore stays sealed](lasting-seal-outlives-restore.md) |
| outage | [Lone PRAGMAs kept a tenant's checkpoint from finishing](lone-pragmas-starve-checkpoints.md) |
| outage | [A worker that has heard of no other fails requests while it lacks storage](lone-worker-fails-requests.md) |
| outage | [Under steady load, waits jump when many tenants' history expires at once](long-runs-stall.md) |
| outage | [Some workers that lack storage don't step aside](marooning-has-gaps.md) |
| outage | [A new group's own fetches overload an idle old group, and each refusal starts the batch again](move-overloads-itself.md) |
| outage | [One head that named another storage stopped listings, backups and the adding of checksums](one-old-head-stops-checksums-and-backups.md) |
| outage | [On S3, one head that couldn't be read stopped the feed of changed tenants, and the care of workers](one-unreadable-head-stops-feed-and-recovery.md) |
| outage | [A worker's own uploads maroon it, on a link that carried them before](own-upload-maroons-worker.md) |
| outage | [The status advises repeating a drain that can never end](repeated-drain-never-ends-after-first-group-went-back.md) |
| outage | [Slow stores that have just restarted swamp each other with repeated questions](restarted-stores-swamp-each-other.md) |
| outage | [A restore to a time before a quiet stretch got 504, again and again](restore-to-quiet-time-times-out.md) |
| outage | [A sealed batch's tenants stay refused after the first group of stores is put back](restored-group-strands-sealed-batch.md) |
| outage | [Rival movers keep slots sealed while the link between two groups is slow](rival-movers-keep-slots-sealed-on-slow-link.md) |
| outage | [On slow storage, rival changes of one head undo each other for as long as they last](rival-updates-undo-each-other.md) |
| outage | [On S3, enough deleted tenants made every listing and backup fail](s3-deletions-end-backups.md) |
| outage | [If the moving store dies, its successor copies the whole batch again while it is sealed](sealed-batch-copied-again.md) |
| outage | [A landmark in a sealed slot held up every tenant of its group](sealed-landmark-stops-its-group.md) |
| outage | [A worker whose clock S3 refused didn't start](skewed-clock-stops-s3.md) |
| outage | [While storage is slow, a restarted worker serves nothing, and the status says "All is well"](slow-bucket-stops-starts.md) |
| outage | [On a writer with slow disk reads, resends passed the bound and other writes got 429](slow-disk-resend-passes-bound.md) |
| outage | [With slow fsyncs on the stores, rivals for a deleted tenant's name undo each other](slow-fsyncs-prolong-rivalry.md) |
| outage | [The loss of two stores can't be accepted if no worker has its directory](store-loss-cannot-be-accepted.md) |
| outage | [Stores that stop at the same moment can lose their proofs](stores-that-stop-together-lose-proofs.md) |
| outage | [The more a worker can't upload, the longer it keeps its tenants](stuck-uploads-put-off-marooning.md) |
| outage, **open** | [After a burst of wakes, stores on thin links sometimes stay swamped](swamped-group-recovers-slowly.md) |
| outage | [After one burst of wakes, sleeping tenants stay out of reach under a load that was carried before](swamped-group-stays-down-again.md) |
| outage | [After one burst, a group of stores stays swamped by a load that it carried before](swamped-group-stays-down.md) |
| outage | [On S3, one head that couldn't be read failed every query across tenants](unreadable-head-fails-queries-and-migrations.md) |
| outage | [A new group with one store that was started on 0.2.0 takes its other two for lost](upgraded-spare-store-accuses-peers.md) |
| outage | [With storage in a versioned bucket of SeaweedFS, no backup ends, and listings repeat tenants](versioned-bucket-never-backs-up.md) |
| outage | [A move fills the disks of a group that has no room for it](weight-is-accepted-for-group-with-no-room.md) |
| refusal, **open** | [A deleted tenant whose record fails its checksum can't be purged](damaged-record-cannot-be-purged.md) |
| refusal | [On lagging links, SQL that reads pages from storage is cut off](lag-cuts-off-page-reads.md) |
| refusal | [No cluster can be founded on MinIO](no-cluster-starts-on-minio.md) |
| refusal | [Stores that are far away, but idle, are taken for overloaded](slow-stores-refuse-opens.md) |
| refusal | [Throttling with status 400 failed a request to S3](throttled-request-is-not-retried.md) |
| refusal | [On S3, one head that can't be read fails the commands for migrations](unreadable-head-fails-migration-commands.md) |
| refusal | [On S3, one head that can't be read fails the list of all tenants](unreadable-head-fails-tenant-list.md) |
| refusal | [An upload fails for waiting behind others, though the stores take each one](upload-fails-behind-stored-ones.md) |
| minor | [A store's daily check could read the kernel's cache, and not its disk](daily-check-reads-the-cache.md) |
| minor | [With storage down, a moment of slow disk gets a cached read refused](disk-hiccup-strands-request.md) |
| minor | [The files of a large transaction that failed stay until the tenant is written again](failed-upload-stays.md) |
| minor | [A full store logged nothing, and was listed as catching up](full-store-is-silent.md) |
| minor | [An undelete that was killed left the janitor warning every 5 s](killed-undelete-leaves-janitor-warning.md) |
| minor | [Moving a large transaction's pages between tables took quadratic time](large-commit-piles-up-pages.md) |
| minor | [A mover that was paused leaves a file on one store](paused-mover-counts-on-dropped-copies.md) |
| minor | [A template's second upload leaves the janitor failing for good](retried-template-leaves-janitor-failing.md) |
| minor | [A saved frontier could lack both a mirrored head and the mark that stands for it](saved-frontier-lacks-mirrored-head.md) |
| minor | [Calls failed just after an outage of storage had ended](shared-read-fails-calls-after-an-outage.md) |
| minor, **open** | [A superseded writer's write or deletion of a file can still take effect](superseded-writer-stores-its-file.md) |
| minor | [On full stores, a deletion, a fork or a tag times out without naming the disks](timeout-hides-full-stores.md) |
| minor | [A request that waits for storage twice is refused after up to 18 s](waits-for-storage-add-up.md) |

## cluster

| Severity | Bug |
|---|---|
| loss | [A copy of a coordinator let a loss be accepted while the old workers served](copied-coordinators-speak-for-originals.md) |
| loss | [Another cluster's address in a flag joins two clusters, if they share a secret](foreign-flag-joins-two-clusters.md) |
| loss | [A new worker founds a second cluster on stores that lack their mounts](new-worker-founds-second-cluster.md) |
| loss | [A new worker founded a second cluster beside running workers](new-worker-skips-check-of-storage.md) |
| loss | [A worker that an offline upgrade overlooked erases the groups](overlooked-worker-erases-groups.md) |
| loss | [A worker that was off while storage went back kept the lost cluster record](returning-worker-keeps-lost-record.md) |
| wrong | [A new worker's check of its flags passes unfinished if the stores are far away](distant-stores-outlast-flag-check.md) |
| wrong | [A drained worker takes tenants over and keeps them, and `node drain` calls it empty](drained-worker-keeps-tenants.md) |
| wrong | [A replaced node's old process can be accepted again](replaced-node-is-accepted-again.md) |
| wrong | [A restored cluster took over the old one's notes of lost stores](restored-cluster-keeps-old-store-losses.md) |
| outage | [A worker whose peer port is blocked can keep its tenants, and commit nothing](closed-peer-port-stops-tenants-for-good.md) |
| outage, **open** | [A replaced host that starts while it is cut off from the whole cluster can later end its replacement](cut-off-host-ousts-its-replacement.md) |
| outage | [One flipped bit in a head could raise the level](damaged-settings-raise-the-level.md) |
| outage | [A record with no change raised the level](empty-change-raises-the-level.md) |
| outage, **open** | [An empty worker idles while a zone's survivors refuse requests](empty-worker-idles-while-a-zones-survivors-refuse.md) |
| outage | [A worker dropped its warrant before it had a new one](failed-write-drops-the-warrant.md) |
| outage | [After a failover, commits were acknowledged on the disks of one zone alone](failover-keeps-standby-in-own-zone.md) |
| outage | [One node on another cluster's directory stops both clusters, if they share a secret](foreign-directory-joins-two-clusters.md) |
| outage | [One store on another cluster's directory adds that cluster's workers to this one](foreign-store-adds-workers.md) |
| outage | [Forwarding through any worker collapses at 1,000 workers](forwarding-collapses-at-size.md) |
| outage | [A worker that has only just got ready doesn't outlast an outage of storage](fresh-worker-has-no-warrant.md) |
| outage | [A worker whose cores are full admits requests without bound](gate-empties-into-the-loop.md) |
| outage | [A few seconds of connection resets stalled tenants for 30 s after the fault](half-open-handshake-stalls-tenants.md) |
| outage | [The cluster's level rises by itself in the middle of an upgrade](hash-of-settings-raises-the-level.md) |
| outage | [Heartbeats alone kept a writer that could commit nothing](heartbeats-alone-keep-a-writer.md) |
| outage | [Machines that lag without falling silent stall their tenants](lagging-machines-stall-tenants.md) |
| outage | [Large requests fail when only new connections to the writer do](large-requests-never-relayed-past-blocked-dial.md) |
| outage | [A repeated `init` could raise the level of a running cluster](late-init-raises-level-unchecked.md) |
| outage | [A restarted coordinator waited 30 s for an etcd cluster that was gone](learner-waits-for-a-dissolved-cluster.md) |
| outage | [A worker that is upgraded alone serves, if the coordinators are silent for 3 s as it starts](lone-upgrade-serves-without-coordinators.md) |
| outage | [A zone that loses a fifth of its packets stays in service](lossy-zone-stays-in-service.md) |
| outage | [With storage and the coordinators down, an open tenant that has had no SQL since its move gets 503](moved-tenant-needs-a-plan.md) |
| outage | [After an old copy of storage from before an upgrade, backups claimed the earlier level](old-copy-leaves-level-unrecorded.md) |
| outage | [A node that is restarted at once runs without its witness](quick-restart-runs-without-witness.md) |
| outage | [A replaced host that started again ended its replacement](replaced-host-ousts-its-replacement.md) |
| outage | [A worker that restarted with its stores was slow to reach them](restarted-worker-is-slow-to-reach-stores.md) |
| outage | [After a clean stop, workers that start without coordinators take each other for drained](restarted-workers-stay-drained.md) |
| outage | [After your own etcd is restored from a backup, running nodes see no change of membership](restored-etcd-freezes-membership.md) |
| outage | [One worker that returned after a recovery stopped every worker](returning-worker-stops-whole-cluster.md) |
| outage | [A silent zone costs a very busy fleet waits of about 5 s, and refusals](silent-zone-overloads-survivors.md) |
| outage, **open** | [On starved machines, a zone's loss or restart overloads the rest](starved-fleet-refuses-after-losing-a-zone.md) |
| outage, **open** | [A worker that loses most of its CPU is relieved too late](starved-worker-is-neither-relieved-nor-evicted.md) |
| outage | [A cluster of three zones kept all of a tenant's copies in one](three-zones-kept-all-copies-in-one.md) |
| outage | [A replaced host ended a replacement that it couldn't reach](unheard-replacement-is-ousted.md) |
| outage | [A worker didn't start if the first copy of its label couldn't be read](unreadable-label-stops-worker.md) |
| outage | [A replaced process that wakes makes its replacement exit](woken-process-ends-replacement.md) |
| refusal | [A stopping worker could refuse a request while other workers were serving](stopping-worker-gave-up-with-workers-left.md) |
| minor | [The balancer gives a worker a tenant a round for many minutes, while an emptier one waits](balancer-trickles-to-a-full-worker.md) |
| minor | [After a slow start, a worker gives up the first tenants that it opens](first-opening-has-no-time.md) |
| minor | [Workers that are down while the coordinators move are forgotten](moved-coordinators-forget-workers.md) |
| minor | [The wait for an answer's proof could outlast the request's time](proof-outlasts-the-hold.md) |
| minor | [A slow worker keeps a tenant that an operator moved to it](slow-worker-keeps-moved-tenant.md) |
| minor | [`paddock verify` blamed a healthy worker for a paused one's late answer](unproven-statement-passes-the-bound.md) |

## access

| Severity | Bug |
|---|---|
| loss | [An open tenant whose key's record was damaged kept committing](damaged-key-record-leaves-tenant-open.md) |
| loss | [The cluster forgot a keys' place, and then freed a master key which that needed](forgotten-keys-place-frees-master-key.md) |
| loss | [A tenant stayed open after its master key was replaced by another of its name](remade-master-key-leaves-tenant-open.md) |
| loss | [A Vault key that was replaced by one of RSA, or of another type, left its tenants committing](remade-rsa-key-leaves-tenant-open.md) |
| loss | [After a restore of an earlier snapshot, the status freed a master key that the only backup needed](restored-cluster-frees-key-that-backup-needs.md) |
| loss | [When a Vault key was restored, the tenants under its stand-in went on committing](restored-vault-key-leaves-tenant-open.md) |
| loss | [A change of schema outlived its audit event](schema-change-lost-from-audit-log.md) |
| wrong | [`paddock audit` didn't say whose schema was changed](audit-command-omits-tenant-of-schema-change.md) |
| wrong | [The audit log didn't say which tenant was copied through a URL without its name](audit-log-omits-tenant-of-copy.md) |
| wrong | [The audit log drops admin and named SQL past 2,000 requests between uploads](audit-log-only-counts-past-its-bound.md) |
| wrong | [A narrow token got around a check with `case_sensitive_like`](like-pragma-bends-constraints.md) |
| wrong | [A query parameter that a call doesn't take was ignored](unknown-parameter-is-ignored.md) |
| wrong | [A trigger on `UPDATE OF rowid` didn't fire for a limited token](update-of-rowid-trigger-no-longer-fires.md) |
| leak | [An administrative call ran on after its token had ended](admin-call-outlives-its-token.md) |
| leak | [The audit log kept the values in a migration](audit-log-keeps-migration-values.md) |
| leak | [A claim named `Sub` took the place of `sub`](claim-in-other-case-replaces-subject.md) |
| leak | [A negative number in a CSV's first column made a formula of the next text](csv-negative-number-starts-formula.md) |
| leak | [A secret's first admin token works again on empty storage, though it was rotated out](empty-storage-revives-admin-token.md) |
| leak | [An empty token file ran as the admin, and some commands took an empty flag for none](empty-value-widens-command.md) |
| leak | [An ended token could accept the loss of stores at a worker that missed its end](ended-token-accepts-loss-of-stores.md) |
| leak, **open** | [An ended token works until the term ends at a worker that hears from no node that knows](ended-token-works-without-storage.md) |
| leak | [An expired token still wrote and read, if its body arrived slowly](expired-token-still-writes.md) |
| leak | [An export or a cursor outlasted a provider's withdrawn key](export-outlasts-withdrawn-key.md) |
| leak | [`token revoke` with the token in place of its name put that token in the logs](failed-revoke-logs-live-token.md) |
| leak | [A worker whose disk hangs goes on taking a token whose revocation it missed](hung-disk-keeps-revoked-token.md) |
| leak | [A token that may only create tenants sets their limits](import-sets-limits-without-scope.md) |
| leak | [A token that may not delete tags ends one by keeping it](keeping-a-tag-deletes-it.md) |
| leak | [`--lend-keys` writes the bucket's secret key to the logs](lent-keys-in-the-logs.md) |
| leak | [A limited token committed with foreign keys off](limited-token-writes-with-keys-off.md) |
| leak | [Ended tokens worked again after the loss of two stores was accepted](lost-stores-revive-ended-tokens.md) |
| leak | [After the secret was replaced, the next plan wrote the leaked one back](new-plan-writes-old-secret.md) |
| leak | [A limited token's NULL got a default past a BEFORE trigger, through a view](null-gets-default-through-forwarding-trigger.md) |
| leak | [Ended tokens worked again on an old copy of storage](old-storage-revives-ended-tokens.md) |
| leak | [A token with no right to the schema got a default past a `BEFORE` trigger](or-replace-null-gets-round-before-trigger.md) |
| leak | [A path could begin with one tenant's URL and reach another](prefix-hides-another-tenant.md) |
| leak | [Adding an issuer again revived the tokens that its removal had ended](removed-issuers-tokens-come-back.md) |
| leak | [A tenant's revocation that had to be repeated was undone by an old copy of storage](repeated-revocation-is-forgotten.md) |
| leak | [A token with no right to the schema got around triggers by its policy on conflicts](replace-gets-round-triggers-of-no-schema-token.md) |
| leak | [A limited token's OR REPLACE overwrote a protected row through a trigger that the schema also fires with REPLACE](replace-reuses-trigger-compiled-for-schema.md) |
| leak | [A replaced writer served a transaction's new reads, to a revoked token](replaced-writer-serves-reads.md) |
| leak | [A restart gave a provider's withdrawn key another five minutes](restart-prolongs-withdrawn-key.md) |
| leak | [A worker that missed a revocation, and restarts while storage is down, takes the revoked token](restarted-worker-takes-revoked-token.md) |
| leak | [`restore-cluster` brings back tokens that were revoked since the snapshot](restore-cluster-revives-tokens.md) |
| leak | [Running `restore-cluster` again revives a retired key, and ends tokens that nobody ended](restore-rerun-revives-retired-key.md) |
| leak | [In a restored cluster, a deleted tenant's tokens opened the next tenant of its name](restored-cluster-forgets-used-names.md) |
| leak | [A revocation after an undelete was undone by an old copy of storage](revocation-after-undelete-is-forgotten.md) |
| leak | [Before `upgrade finish`, an accepted loss left a tenant's revoked token working](revocation-before-finish-is-forgotten.md) |
| leak | [After `restore-cluster`, revoking doesn't end some tokens that were issued after the snapshot](revoke-after-restore-cluster.md) |
| leak | [A revocation passes over a serving worker that is listed as down](revoke-skips-unlisted-worker.md) |
| leak | [A revocation through a cut-off worker succeeds, and healthy workers go on taking the token](revoke-through-cut-off-worker.md) |
| leak | [A revoked subject's cursor went on after a `hello` with another's token](revoked-subjects-cursor-goes-on.md) |
| leak | [A revoked token opened WebSockets, and got its tenant's real ones closed](revoked-token-closes-tenants-sockets.md) |
| leak | [A revoked token went on fetching rows from a WebSocket's cursor](revoked-token-fetches-open-cursor.md) |
| leak | [A read of the past was answered long after its token's revocation](revoked-token-gets-answer-from-the-past.md) |
| leak | [A worker without storage and coordinators takes a revoked token for as long as that lasts](revoked-token-on-cut-off-worker.md) |
| leak | [A waiting write still applies after its named token, admin token or key has been ended](revoked-token-writes-while-waiting.md) |
| leak | [After an old copy of storage, the next rotation brought back a retired key](rotation-after-old-copy-revives-retired-key.md) |
| leak | [A redirect from S3 can send a file and its credentials in plain text](s3-redirect-leaves-tls.md) |
| leak | [A writer's slow clock defeated a revocation](slow-clock-defeats-revocation.md) |
| leak | [Other users of a machine can read a store's index](store-index-is-open-to-other-users.md) |
| leak | [Timing could confirm a guess at the literals in a neighbour's full-text query](timing-confirms-a-full-text-query.md) |
| leak | [A tenant could confirm a guess at another's SQL literals by timing](timing-confirms-anothers-literals.md) |
| leak | [One worker's wrong clock let expired tokens write, and gave new ones the wrong life](token-expiry-trusts-one-clock.md) |
| leak | [An undelete brought back an issuer's revoked tokens](undelete-revives-issuers-tokens.md) |
| leak | [A provider's last key was trusted for good after its withdrawal](withdrawn-last-key-works-for-good.md) |
| leak | [A tenant that woke during a check went on serving after its master key was denied](woken-tenant-outlives-denied-key.md) |
| outage | [A writer's fast clock locked out all of a tenant's users](fast-clock-locks-out-providers-users.md) |
| outage | [A worker that restarts while the stores are full refuses every token](full-stores-lock-out-restarted-workers.md) |
| outage | [A cluster started on its id without `pdk-`, and had other keys](id-passes-without-its-prefix.md) |
| outage | [At a worker that missed a rotation, neither admin token could accept the loss of stores](no-admin-token-accepts-loss-of-stores.md) |
| outage | [Malformed requests with no token took the proxy past its memory](proxy-holds-refusals-without-bound.md) |
| outage | [Running `restore-cluster` again ends the tokens that applications are using](restore-rerun-ends-kept-tokens.md) |
| outage | [Changes of schema could take 400 MB of a worker's memory while storage was down](schema-events-fill-memory.md) |
| refusal | [Idle connections keep the proxy from resending large requests](announced-bodies-take-the-proxys-room.md) |
| refusal | [The cluster record filled up, and the admin token couldn't be rotated](full-record-stops-holds-and-rotation.md) |
| refusal | [A limited token's upsert was refused as if it replaced a row](limited-upsert-refused-as-replace.md) |
| refusal | [A cursor on a tag ended with its first token, though that was renewed](past-cursor-ignores-renewed-token.md) |
| refusal | [A provider's token from just after its tenant was refused for good](providers-new-token-refused-in-same-second.md) |
| refusal | [A long query's cursor ends with the token that a second `hello` has renewed](read-cursor-ends-despite-renewed-token.md) |
| refusal | [`OR REPLACE` with `RETURNING` needed `read` on a table that only a trigger writes](returning-needs-read-on-triggers-table.md) |
| refusal | [A revocation fails while a later group of stores is down](revocation-needs-every-group.md) |
| refusal | [`PRAGMA table_list` was refused to a narrow token](table-list-needs-rights.md) |
| refusal | [A trigger that checks foreign keys was judged by the token's rights](triggers-key-check-refuses-and-rolls-back.md) |
| refusal | [A valid token of over 4 KB couldn't open a WebSocket](websocket-refuses-long-token.md) |
| minor | [Requests that finished during a clean stop were missing from the audit log](audit-lost-on-sigterm.md) |
| minor | [The audit log left out a statement that was the end of an earlier one](audit-omits-statement.md) |
| minor | [The audit log didn't say which tenant a refused SQL request was for](audit-refusals-lack-tenant.md) |
| minor | [The audit log's last day went by one machine's clock](audit-window-by-machine-clock.md) |
| minor | [A worker's crash lost audit events](crash-loses-audit-events.md) |
| minor | [A worker with an old disk put events in the audit log twice](old-disk-repeats-audit-events.md) |
| minor | [One statement in the shell made five audit events](shell-makes-five-audit-events.md) |

## overload

| Severity | Bug |
|---|---|
| outage | [Refusing long orders to restore took a worker of 512 MB to 2.5 GB](audit-of-refused-restore-passes-memory.md) |
| outage | [With no fault, the balancer's own moves make reports fail](balancer-fails-reports.md) |
| outage | [One tenant's flood could take all of an overloaded worker, by claiming the write turn](claimed-turn-starves-other-tenants.md) |
| outage | [Cursors that come to a large row take their writer far past `--memory`](cursors-pass-memory.md) |
| outage | [A tenant's cursors wait for each other for two minutes, and its reads are refused](cursors-wait-for-each-other.md) |
| outage | [A request of many describes has no time limit, and can't be cancelled](describes-ignore-time-limit.md) |
| outage | [Twelve imports at once took a worker of 512 MB to 1.5 GB](dumps-at-once-pass-memory.md) |
| outage | [A short SELECT of text with control characters takes a worker past `--memory`, and can fail over its neighbours](escaped-text-passes-memory.md) |
| outage | [One feed of one long text took a worker of 512 MB to 1.2 GB](feed-of-escaped-text-passes-memory.md) |
| outage | [One tenant's feeds take a worker to four times its memory](feeds-of-nested-views-pass-memory.md) |
| outage | [Followers of a large schema take a worker past its memory](followers-schemas-pass-memory.md) |
| outage | [A worker that forwards cursors to slow clients passes `--memory`](forwarded-cursors-pass-memory.md) |
| outage | [On saturated links, a failover keeps small requests for 12 to 40 s](full-links-delay-refusals.md) |
| outage | [Wakes keep swamped stores too slow for a failover](glances-hide-swamped-stores.md) |
| outage | [Many reads of long values took a worker past its memory](grown-connections-pass-memory.md) |
| outage | [A heavy request waits for a core or for memory far beyond 10 s](heavy-request-waits-past-the-bound.md) |
| outage | [Many kinds of heavy work at once take a worker past its memory](heavy-work-passes-memory.md) |
| outage | [Large answers that are kept for a resend can fill the memory for transactions](held-answers-refuse-transactions.md) |
| outage | [A flood for tenants that seemed asleep or were opening went around the gate](held-floods-skip-the-gate.md) |
| outage | [A proxy that lags leaves its shared connections, and so goes on lagging](lagging-proxy-leaves-shared-connections.md) |
| outage | [With `result_bytes` raised, one answer took a worker to twice its `--memory`](large-answer-takes-worker-past-its-memory.md) |
| outage | [One batch within `request_bytes` takes a worker far past `--memory`](large-batch-passes-memory.md) |
| outage | [Queries across tenants with large results took a worker of 512 MB to 1 GB](large-results-of-queries-pass-memory.md) |
| outage | [One long `ALTER TABLE` takes a worker to three times its `--memory`](long-alter-takes-gigabytes.md) |
| outage | [A long statement can still wait for over 10 s](long-statement-waits-past-the-bound.md) |
| outage | [Some memory is outside any budget](memory-outside-the-budget.md) |
| outage | [A transaction that outgrows the spill file crawls, passes `--memory`, and gets its neighbours refused](open-transaction-refuses-neighbours.md) |
| outage | [Overload harms light tenants](overload-harms-light-tenants.md) |
| outage | [Through the proxy, requests to an overloaded cluster wait for over 10 s](overloaded-proxy-passes-bound.md) |
| outage | [On a busy worker, a tenant's own short queries keep its long statement from ever running](own-queries-starve-long-statement.md) |
| outage | [While storage is down, receipts fill the writer's heap past `--memory`, and then its successor's](receipts-pass-memory.md) |
| outage | [Refusing three oversized queries took a worker of 512 MB to 1.2 GB](refused-query-takes-gigabytes.md) |
| outage | [Requests queue without their ranks](requests-queue-without-ranks.md) |
| outage | [On saturated links, requests wait for over 10 s](saturated-links-pass-bound.md) |
| outage | [A few slow cursors of large rows hold up other tenants' large requests](slow-cursors-stall-neighbours.md) |
| outage | [On a slow disk, a resend waits while other answers are erased](slow-disk-delays-resends.md) |
| outage | [An export that is read slowly stops its tenant's commits, and its neighbours'](slow-export-stops-commits.md) |
| outage | [One tenant's slow readers held up other tenants' answers](slow-reader-holds-other-tenants-answers.md) |
| outage | [Slow readers took a worker of 512 MB to 940 MB](slow-readers-take-twice-memory.md) |
| outage | [Seven calls of 4 MB, with no valid token, took a worker of 512 MB to 1.2 GB](small-calls-take-three-times-memory.md) |
| outage | [One tenant's sort fills its worker's disk, and the worker exits](sort-fills-disk-worker-exits.md) |
| outage | [A spared cursor that is read slowly keeps long reports from ending](spared-cursor-starves-reports.md) |
| outage | [Open tenants' own schemas took a worker of 512 MB past 1 GB](tenants-own-schemas-pass-memory.md) |
| outage | [Sixteen cursors that nobody reads refuse all of a tenant's reads](unread-cursors-hold-all-reads.md) |
| outage | [Statements on a view filled the worker's memory with other statements' names](view-statements-hold-every-name.md) |
| refusal | [Requests fail or run late at the edges of their 9 s](edges-of-the-time-bound.md) |
| refusal | [A writer with a full disk keeps its tenants, and fails their larger statements](full-disk-keeps-its-tenants.md) |
| refusal, **limit** | [A worker at its limit of connections closes idle ones](idle-connections-close-at-the-limit.md) |
| refusal | [Cursors' large parts take the memory of other tenants' transactions](large-parts-take-transactions-memory.md) |
| refusal | [One long read, or a cursor that is read slowly, gets its tenant's writes refused](long-read-refuses-writes.md) |
| refusal | [A neighbour's arguments count against a tenant's `memory_bytes`, so its tiny statements fail](neighbour-uses-up-memory-limit.md) |
| refusal | [Neighbours' reports held up a short query whose tenant had to read a large schema](neighbours-reports-refuse-large-schemas-short-queries.md) |
| refusal | [Open tenants are refused as if they were cold](open-tenants-are-refused-as-cold.md) |
| refusal, **open** | [Large writes that wait for the write turn keep out its holder's large statement](queued-large-writes-starve-the-turns-holder.md) |
| refusal | [A report that shared its cores is refused after a failover](report-loses-its-turns-at-failover.md) |
| refusal | [Reading a large schema again rolled back open transactions](reread-of-schema-loses-open-transactions.md) |
| refusal | [After a change of a large schema, a tenant's writes stood still for seconds](schema-claims-deadlock-with-write-turn.md) |
| refusal | [A tenant with 1,000 tables could keep only 13 transactions open](shared-schema-refuses-open-transactions.md) |
| refusal | [One tenant's slow calls of /v1/execute got other tenants' refused](slow-adapted-calls-refuse-other-tenants.md) |
| refusal | [A forwarded answer that was still arriving over a slow link got 504 at 9 s](slow-answer-gets-504.md) |
| refusal | [A cursor or an export that is read slowly, but steadily, is cut off](slow-cursor-cut.md) |
| refusal, **open** | [A slow import with one long value gets other tenants' large queries refused](slow-import-refuses-other-tenants-answers.md) |
| refusal | [A writer whose links gain 400 ms sheds a steady load with 429](slow-link-gives-429.md) |
| minor | [Tenants' shares of a busy CPU are only roughly equal](cpu-shares-are-unequal.md) |
| minor | [A failed worker's requests could slip past their line](crowd-slips-past-its-line.md) |
| minor, **open** | [A large request on a thin link to its writer takes over 10 s](large-request-passes-the-bound.md) |
| minor | [A worker that fails for a moment gets the proxy's whole queue at once](leaving-requests-skip-the-throttle.md) |
| minor | [Requests queue again and again in a failover](requests-queue-twice-in-a-failover.md) |
| minor | [A successor keeps its copy's receipts in memory, though their pool is full](successor-keeps-its-copys-receipts.md) |
| minor | [At one load, a process goes back and forth between one thread and two](threads-flap-at-one-load.md) |
| minor | [Urgent chores starve routine checkpoints](urgent-chores-starve-checkpoints.md) |

## clients

| Severity | Bug |
|---|---|
| loss | [Active Record gets empty records for good, and its writes to them vanish](active-record-gets-empty-records.md) |
| loss, **limit** | [Closing a WebSocket's stream rolls back its transaction, with no error](closed-websocket-stream-rolls-back.md) |
| loss | [In the Go client, `$2` before `$1` swapped their arguments](dollar-numbers-swap-arguments.md) |
| loss | [A BEGIN on a stream that is then closed does nothing, with no error](dropped-stream-forgets-its-begin.md) |
| loss | [Behind a gateway that echoes headers, a write would apply twice](echoed-stamp-repeats-a-write.md) |
| loss | [Eloquent's `DB::transaction` returns well, though a failover has lost all of it](eloquent-reports-commit-of-lost-transaction.md) |
| loss | [Eloquent's `dropAllTables` drops nothing, and empties a local file of the tenant's name](eloquent-wipe-empties-a-local-file.md) |
| loss | [A Turso replica whose file exists still commits half a transaction](existing-turso-replica-still-commits-half.md) |
| loss | [After a failed script, serverless can forget its transaction unnoticed](failed-script-leaves-unguarded-transaction.md) |
| loss | [An application's first schema passes for a dump, so a later `REPLACE` may cascade](first-schema-ends-keys-off-note.md) |
| loss | [A fix that is sent over HTTP loses the CR in its quoted text](fix-drops-cr-in-quoted-text.md) |
| loss, **open** | [Eloquent or Django runs a migration again if an outage has kept it from recording it](framework-repeats-migration-after-outage.md) |
| loss | [Behind a gateway that sorts JSON's keys, a migration of `@tursodatabase/serverless` deleted child rows](gateway-that-sorts-json-lifts-client-guards.md) |
| loss | [The Go client swaps the arguments of `:2, :1` and `@p2, @p1`](go-client-swaps-numbered-arguments.md) |
| loss | [The Go driver's pool loses foreign_keys=OFF, and a DELETE cascades](go-pool-loses-keys-off-and-cascades.md) |
| loss | [The Go driver's pool loses a foreign_keys=OFF that came in a script](go-pool-script-loses-keys-off.md) |
| loss | [With libsql-client-go, a script of over 20 MiB commits without its failed statements](go-stock-large-script-commits-in-part.md) |
| loss | [A script in a Go `Tx` runs on past its own `COMMIT`](go-tx-script-runs-past-its-commit.md) |
| loss | [A shell that was interrupted ran half a statement](hung-up-shell-runs-half-a-statement.md) |
| loss | [With another fetch, retryingFetch applied each write and reported 504](js-other-fetch-gets-no-answer.md) |
| loss | [The JavaScript `transaction` commits twice through an embedded replica](js-transaction-commits-twice-on-replica.md) |
| loss | [paddock-fetch's transaction applies twice what precedes a script's own COMMIT](js-transaction-script-commits-twice.md) |
| loss | [In the Go client, a foreign_keys=OFF behind a COMMIT leaves no note](keys-off-behind-commit-leaves-no-note.md) |
| loss | [After a COMMIT failed on a deferred key, Knex's later writes succeeded and never committed](knex-writes-join-transaction-whose-commit-failed.md) |
| loss | [Knex's writes still never committed, if its failed `COMMIT;` had queued behind another request](knex-writes-still-join-failed-commit-behind-queued-call.md) |
| loss, **client** | [exec() of the libsql package swaps the numbers of LIMIT a, b](libsql-exec-swaps-limit-and-offset.md) |
| loss | [With the libsql package, the rest of a transaction commits alone after its COMMIT has failed](libsql-failed-commit-commits-the-rest.md) |
| loss | [The libsql package's pragma() loses foreign_keys=OFF, and a DELETE cascades](libsql-pragma-call-loses-keys-off-and-cascades.md) |
| loss | [prepare() of the libsql package swaps the numbers of LIMIT a, b](libsql-prepare-swaps-limit-and-offset.md) |
| loss | [A replica of libSQL reports a write that the tenant never gets](libsql-replicas-write-to-themselves.md) |
| loss | [After a failed script, the libsql package reports a transaction that is gone](libsql-script-failed-commit-commits-the-rest.md) |
| loss, **client** | [After an outage in db.transaction() of the libsql package, later writes succeed and are lost](libsql-writes-join-abandoned-transaction.md) |
| loss | [A pasted CREATE TRIGGER with a long line runs the rest of its body on the tenant](long-pasted-line-runs-trigger-body.md) |
| loss | [A URL with no last slash wrote to the token's tenant](missing-slash-writes-elsewhere.md) |
| loss | [An older command's fix from a CRLF file deletes other rows](old-commands-crlf-fix-deletes-other-rows.md) |
| loss | [The Go client reported success for a script that it had rolled back](open-script-reports-success.md) |
| loss | [Text that is pasted while the shell's prompt runs a statement is cut or altered, and runs](paste-during-statement-is-cut.md) |
| loss | [A `database/sql` connection returned to its pool inside a transaction, and acknowledged INSERTs vanished](pool-keeps-open-transaction.md) |
| loss | [A PRAGMA with other SQL behind it ends with its stream, and a later DELETE cascades](pragma-ends-with-its-request.md) |
| loss | [The proxy dropped a restore's key, so a resend restored again](proxy-drops-restore-key.md) |
| loss | [A stopping proxy redirected `POST /db/TENANT` to the tenant named `pipeline`](proxy-restart-redirects-write-to-another-tenant.md) |
| loss, **limit** | [After a script has failed at its COMMIT, a repair commits without the script's writes](repair-after-failed-script-commits-alone.md) |
| loss, **client** | [On a replica of @libsql/client, a lone BEGIN succeeds and does nothing](replica-drops-lone-begin.md) |
| loss, **client** | [On a libSQL replica, a query that was prepared earlier misses its transaction's writes](replica-read-misses-own-transaction.md) |
| loss | [After a failed script of serverless/compat, later writes succeed and vanish](serverless-compat-failed-script-swallows-later-writes.md) |
| loss, **client** | [execute() of serverless/compat gives named arguments to the wrong parameters](serverless-compat-swaps-named-arguments.md) |
| loss | [After a failed request, serverless loses foreign_keys=OFF, and a DELETE cascades](serverless-loses-keys-off-and-cascades.md) |
| loss, **client** | [migrate() of Turso's serverless client cascades](serverless-migrate-cascades.md) |
| loss | [An indented command in the shell drops the next statement](shell-indented-command-drops-statement.md) |
| loss | [Text that was pasted at the shell's prompt was stored altered](shell-paste-alters-text.md) |
| loss | [With the manual's `engine_for`, a transaction's first statement committed alone after a failed BEGIN](sqlalchemy-first-statement-commits-after-failed-begin.md) |
| loss | [After a failover, `.dump` exits with 0 and no message](sqlite3-dump-exits-0-after-failover.md) |
| loss | [The `sqlite3` program's `.import` loses its rows with no error](sqlite3-import-ignores-failed-commit.md) |
| loss | [The `sqlite3` program binds every `.parameter` as NULL on a tenant](sqlite3-program-binds-parameters-as-null.md) |
| loss | [A Turso replica commits a debit without its credit](turso-replica-commits-half.md) |
| loss, **client** | [A Turso replica reports writes that the tenant never gets](turso-replica-keeps-its-writes.md) |
| loss | [After a `COMMIT` statement, a Go transaction's later statements committed one by one](tx-goes-on-after-its-commit.md) |
| wrong | [Active Record commits the rest of a lost transaction, row by row](active-record-commits-half-a-lost-transaction.md) |
| wrong | [The manual's `env.py` for Alembic leaves foreign keys off for the application's requests](alembic-leaves-foreign-keys-off-in-the-pool.md) |
| wrong | [A `COMMIT` in doubt reaches the program without `OUTCOME_UNKNOWN`](commit-in-doubt-loses-outcome-unknown.md) |
| wrong | [The shell's CSV printed NULL and the empty text alike](csv-null-and-empty-alike.md) |
| wrong | [A result that a move cuts short says `SQLITE_BUSY`, and the next step repeats its rows](cut-result-says-busy-and-repeats-its-rows.md) |
| wrong | [Through the SQLite library, `PRAGMA defer_foreign_keys` before `BEGIN` does nothing](deferred-keys-before-begin-do-nothing.md) |
| wrong | [With the `engine_for` of 0.6.0, a long transaction makes another thread's statements commit one by one](earlier-engine-for-loses-transactions-to-new-busy.md) |
| wrong | [A takeover that runs out of memory damages an embedded replica](early-checkpoints-take-replicas-back.md) |
| wrong | [After a failover in a migration, Eloquent's connection kept foreign keys off](eloquent-failed-migration-leaves-keys-off.md) |
| wrong | [A failover leaves one of Eloquent's migrations half done](eloquent-migration-stays-half-done.md) |
| wrong | [Eloquent runs a failed transaction's `afterCommit` work, in the next tenant](eloquent-runs-after-commit-of-lost-transaction.md) |
| wrong | [A feed gives an added column 17 digits where its tenant has 15](feed-ignores-float-digits-of-default.md) |
| wrong | [A feed that resumed within a commit on an upgraded worker missed events](feed-resumed-across-upgrade-loses-rows.md) |
| wrong | [A tenant's feed took another history for the one that it had read](feed-takes-another-history-for-its-own.md) |
| wrong | [A feed's update can change a row's key, or join two different rows](feed-updates-across-keys.md) |
| wrong | [Behind a gateway that drops a header, `paddock-fetch` answered a request that it never sent](fetch-answers-with-its-probe.md) |
| wrong | [`paddock-fetch` dropped a URL's parameters, so `?at_txid=` read the present](fetch-drops-url-parameters-and-reads-the-present.md) |
| wrong | [The Go client and the proxy took a gateway's error for "not applied"](gateway-error-taken-as-refusal.md) |
| wrong | [Behind a gateway that drops unknown headers, a resend applied twice](gateway-that-drops-headers-applies-twice.md) |
| wrong | [The Go client gave `$2::bigint` the first argument](go-client-swaps-parameters-with-casts.md) |
| wrong | [`Tx.Commit`, called again after an unknown outcome, said that nothing was applied](go-commit-repeated-says-not-applied.md) |
| wrong | [A PRAGMA of one `database/sql` transaction stayed on the pool's connection](go-pool-keeps-pragma-of-a-transaction.md) |
| wrong | [The Go client's times sorted and compared wrongly, and some didn't come back](go-times.md) |
| wrong | [A Commit inside Transact commits without the key, and the call reports a failure](go-transact-own-commit-applies-twice.md) |
| wrong | [A Go transaction committed without a statement that couldn't be sent](go-transaction-commits-without-unsent-statement.md) |
| wrong | [Inside a transaction, the Go client silently dropped a key, so the write applied twice](go-transaction-ignores-key-and-applies-twice.md) |
| wrong | [A `regex` in a constraint of an imported Django file means something else](imported-django-regex-is-ascii.md) |
| wrong | [JDBC's `executeUpdate` counts rows for an `UPDATE` that matched none](jdbc-counts-rows-that-no-update-changed.md) |
| wrong | [JDBC says "Query does not return results" in place of `STREAM_EXPIRED`](jdbc-hides-stream-expired.md) |
| wrong | [JDBC with `IMMEDIATE` can fail after it has committed](jdbc-immediate-fails-after-commit.md) |
| wrong | [JDBC's "restore from" succeeds on a tenant, and restores nothing](jdbc-restore-succeeds-and-does-nothing.md) |
| wrong | [`retryingFetch` took a gateway's `UNAVAILABLE` for "not applied"](js-believes-gateway.md) |
| wrong | [A stopping server says "not run" to a fetch of a cursor whose batch has committed](late-fetch-says-committed-cursor-not-run.md) |
| wrong | [The SQLite library passes over some of what a program asks](library-misses-small-differences.md) |
| wrong | [The SQLite library opened the present for a name with a txid](library-takes-txid-for-lease.md) |
| wrong, **client** | [The libsql package turns names that are also keywords into capitals](libsql-capitalises-column-names.md) |
| wrong | [A neighbour's old file makes a tenant's feed delete rows that it still has](neighbours-old-file-makes-feed-delete-rows.md) |
| wrong | [A nested `with_tenant` gives away its caller's open transaction](nested-with-tenant-commits-half-a-transaction.md) |
| wrong | [After a failover, Eloquent's `get()` returns part of a large result with no error](php-fetchall-gives-half-a-result.md) |
| wrong | [The proxy resent an admin call that had an `Idempotency-Key` and no body](proxy-resends-admin-call.md) |
| wrong | [A write with `RETURNING` reports another statement's count of rows](python-rowcount-is-another-statements.md) |
| wrong | [If a transaction's first statement can't be sent, the rest commits without it](refused-first-statement-lets-rest-commit.md) |
| wrong | [The Go client didn't mark a RELEASE that may have committed as `ErrOutcomeUnknown`](release-unknown-unmarked.md) |
| wrong, **client** | [On a libSQL replica, last_insert_rowid() is 0 after an insert](replica-last-insert-rowid-is-zero.md) |
| wrong, **client** | [After a change of schema, a libSQL replica's first SELECT * has the old names](replica-names-columns-by-old-schema.md) |
| wrong, **client** | [A write through a libSQL replica reports an error, and has committed](replica-write-fails-but-commits.md) |
| wrong | [An embedded replica keeps lost rows after storage has gone back to a copy](replicas-keep-rows-that-an-old-copy-lacks.md) |
| wrong | [An embedded replica keeps lost rows after `store --accept-loss`](replicas-keep-rows-that-stores-lost.md) |
| wrong | [An embedded replica keeps lost rows on a copy from before the upgrade, or beside a damaged mark](replicas-trust-storage-without-a-mark.md) |
| wrong | [`DB.Script` reported a rollback of a write that had applied](savepoint-name-cut-short.md) |
| wrong | [A time that `database/sql` scanned into a string no longer found its row](scanned-time-misses-its-row.md) |
| wrong, **client** | [@tursodatabase/serverless rounds large integers](serverless-rounds-large-integers.md) |
| wrong | [The shell keeps foreign keys off after a script's COMMIT](shell-keeps-keys-off-after-commit.md) |
| wrong | [After a long dump, the shell ran the next transaction with foreign keys off](shell-takes-next-transaction-for-dump.md) |
| wrong | [SQL with ?at_txid= answers with today's data](sql-ignores-at-txid.md) |
| wrong | [A session whose `BEGIN` fails inside a nested transaction commits the rest](sqlalchemy-commits-rest-after-failed-begin.md) |
| wrong | [After a failover at `COMMIT`, SQLAlchemy's connection commits each statement](sqlalchemy-retry-runs-outside-any-transaction.md) |
| wrong | [A stopping server says "not run" after a call's own answer, or passes a dropped cursor for empty](stop-answers-a-call-twice.md) |
| wrong | [A stopping server said that a cursor's committed batch was not run](stopped-socket-says-committed-cursor-not-run.md) |
| wrong | [A full disk makes a streamed result give cipher text as a value](streamed-result-gives-cipher-text-on-full-disk.md) |
| wrong | [A request for a tenant called `default` sends the application's own writes to that tenant](tenant-named-default-replaces-main-database.md) |
| wrong | [Paddock's own clients run a cancelled transaction again, and commit it](transact-reruns-cancelled-transaction.md) |
| wrong, **client** | [A Turso replica computes other values than its tenant](turso-replica-reads-otherwise.md) |
| wrong | [`acme@1041` was the past in a command, and the writable present in a URL](txid-in-url-reads-the-present.md) |
| wrong | [In a forked worker, the manual's `with_tenant` raises after each commit](with-tenant-fails-after-commit-in-forked-worker.md) |
| wrong | [After an outage in a migration, `with_tenant` pooled a connection whose foreign keys were off](with-tenant-pools-connection-with-keys-off.md) |
| leak | [One `retryingFetch` sent a cluster's token and SQL to another cluster, and from https to http](js-crosses-clusters.md) |
| leak | [The SQLite library writes an encrypted tenant's rows to a temporary file in the clear](library-spools-encrypted-rows-in-the-clear.md) |
| leak | [Bun and browsers were sent from https to http behind a local tunnel](loopback-tunnel-is-taken-for-http.md) |
| outage | [Eight small requests in chunks left the proxy unable to retry large ones](chunked-requests-take-proxys-room.md) |
| outage | [Ctrl-C while the `sqlite3` program prints rows hangs it](ctrl-c-deadlocks-the-sqlite3-program.md) |
| outage | [With a cursor open, the Go client's transactions starve each other again](cursor-starves-transactions.md) |
| outage | [With `MaxConns` 2, a call that is made while a cursor is open waits for ever](cursor-takes-last-connection.md) |
| outage | [A request hangs for minutes on a dead connection to a healthy worker](dead-connection-hangs-proxy-request.md) |
| outage | [One of Eloquent's migrations fails if it turns foreign keys off and empties a table](eloquent-migration-cannot-turn-keys-off.md) |
| outage | [`useTenant` fails for good once a connection has ended inside a transaction](eloquent-use-tenant-fails-for-good.md) |
| outage | [Change feeds took the connections of other calls, and kept a proxy from stopping](feeds-take-the-connections.md) |
| outage | [`upgrade finish` stopped all SQL that 0.6.0's proxy and clients sent with the admin token](finish-breaks-earlier-clients.md) |
| outage | [retryingFetch never resent a large request that a gateway had swallowed](js-swallowed-request-is-never-resent.md) |
| outage | [On Node 20, `sendTimeoutMs` never fired once garbage had been collected](js-timeout-never-fires.md) |
| outage | [After one refused call, Knex failed every call](knex-fails-for-good-after-one-refusal.md) |
| outage | [After a proxy's reload, Knex failed every call](knex-fails-for-good-after-proxy-reload.md) |
| outage, **open** | [Knex keeps a connection that has broken](knex-keeps-broken-connection.md) |
| outage, **open** | [After a transaction is lost at its COMMIT, Knex fails its calls until its next transaction](knex-stays-in-transaction-after-failed-commit.md) |
| outage | [A large view or a wide table stops a tenant's feed for good](large-view-stops-feed-for-good.md) |
| outage, **client** | [A sync of libSQL doesn't end while its tenant is busy](libsql-sync-of-busy-tenant-never-ends.md) |
| outage | [A long cursor hangs if its link drops only large packets](long-cursor-hangs-on-lossy-link.md) |
| outage | [A nested `transaction()` spun for 30 s after a move, and the outer one wasn't run again](nested-transaction-helper-spins-and-fails.md) |
| outage | [Slow SQL hangs when a proxy reaches the workers through nginx](nginx-passes-progress-and-slow-sql-hangs.md) |
| outage | [Some notices came many minutes late](notices-left-to-a-resting-census.md) |
| outage | [One worker's bad certificate failed requests that the others would have served](one-bad-certificate-fails-requests.md) |
| outage | [One tenant whose opening was cut short stopped the census of all](one-unsettled-head-stops-the-census.md) |
| outage | [A pooled connection kept a baton that no worker would take, and failed for good](pool-stuck-on-old-baton.md) |
| outage | [`PRAGMA optimize` waits for a turn that its own process has](pragma-optimize-waits-for-own-process.md) |
| outage | [The proxy gives 504 for an answer that is still arriving when it is due](proxy-gives-up-answer-that-is-arriving.md) |
| outage | [The proxy keeps a replica's sync at a worker that is cut off](proxy-pins-replica-to-sick-worker.md) |
| outage | [The proxy resends a cursor on a second dead connection](proxy-resends-on-another-dead-connection.md) |
| outage | [The proxy waits without end for an answer that its link drops](proxy-waits-for-ever-for-stuck-answer.md) |
| outage | [Python hangs if one thread reads `in_transaction` while another's query has a progress handler](python-deadlocks-on-in-transaction.md) |
| outage | [Two Ruby processes freeze each other for 5 s, and lose transactions](ruby-processes-freeze-each-other.md) |
| outage | [Two Ruby threads on one tenant freeze their process for 5 s, and lose their transactions](ruby-threads-freeze-and-lose-transactions.md) |
| outage, **client** | [Old versions of @tursodatabase/serverless can't begin with a transaction](serverless-1-1-transactions-refused.md) |
| outage, **open** | [A connection of @tursodatabase/serverless fails for good once its ROLLBACK is lost](serverless-connection-stuck-after-proxy-restart.md) |
| outage | [After a failed SAVEPOINT script, a serverless connection refuses everything](serverless-savepoint-script-wedges-connection.md) |
| outage | [A tenant fails for good once its former writer's address belongs to another cluster](stale-writer-address-fails-tenant-for-good.md) |
| outage | [A stopping server keeps a write's answer behind a long query on the same WebSocket](stop-withholds-answer-behind-long-query.md) |
| outage | [Stopping one old proxy ended the older ones](stopping-one-old-proxy-ends-older-ones.md) |
| outage | [Many `Transact` calls on one tenant starved the client's own open transaction](transact-starves-itself.md) |
| outage | [A proxy that wakes from a pause opens transactions for clients that have left](woken-proxy-opens-transactions.md) |
| refusal | [A client whose clock was decades ahead gets 400 for good once that is set right](clock-set-right-sends-negative-stamps.md) |
| refusal | [The manual's `retrying` misses conflicts with `@tursodatabase/serverless`](conflict-message-lacks-its-code.md) |
| refusal, **open** | [An old curl follows a stopping server's redirect to another path](curl-follows-redirect-to-another-path.md) |
| refusal | [A caching gateway or a slow link got administrative calls refused for their deadlines](deadlines-refuse-timely-calls.md) |
| refusal | [Deno could begin no transaction with `@tursodatabase/serverless`](deno-is-taken-for-a-gateway.md) |
| refusal | [A stopping server closes a WebSocket before a slow caller's next call](drain-closes-before-next-call.md) |
| refusal | [After a `Commit` that fails, a `sql.Conn` fails every statement](failed-commit-ends-conn.md) |
| refusal | [A client whose clock is wrong fails every deferred transaction that has a savepoint](fast-clock-fails-nested-transactions.md) |
| refusal | [A tenant's feed couldn't be read from a web page, or through the manual's own gateway](feed-unreachable-from-pages-and-gateways.md) |
| refusal | [A forked child kept a result that its parent had dropped](forked-child-keeps-dropped-result.md) |
| refusal | [The Go driver refuses a URL with a prefix](go-driver-refuses-gateways-url.md) |
| refusal, **open** | [A pool of libsql-client-go has one correct call refused](go-pool-refuses-one-correct-call.md) |
| refusal | [The JavaScript `transaction` fails when its WebSocket's server restarts](helper-gives-up-on-closed-socket.md) |
| refusal | [An HTTP/1.0 request for an export or a long cursor got a chunked body](http10-gets-chunks.md) |
| refusal, **open** | [Queries that queue on one WebSocket stream share one `result_bytes`](joined-socket-requests-share-result-limit.md) |
| refusal | [A gateway's echo of the stamp leaves a JavaScript client with a wrong clock refused for good](joined-stamps-break-js-clock.md) |
| refusal | [A JavaScript feed fails on a URL that the SQL client takes](js-feed-refuses-clients-url.md) |
| refusal | [Through `paddock-fetch`, a named or admin token couldn't read the past](js-fetch-cannot-read-the-past.md) |
| refusal | [`retryingFetch` gave up a send that was still moving after 45 s, and repeated it](js-send-timeout.md) |
| refusal | [The JavaScript `transaction` gives up while its server restarts](js-transaction-gives-up-on-restarting-server.md) |
| refusal | [nginx closes an idle WebSocket just as its next call is sent](nginx-closes-idle-socket-under-next-call.md) |
| refusal | [A Go client that has stood still for 15 s takes its healthy worker for silent](paused-client-cuts-its-cursor.md) |
| refusal | [The proxy sent `Access-Control-Allow-Origin` twice on Hrana's version checks](proxy-doubles-cors-header.md) |
| refusal | [A proxy that knew a deleted tenant loses the transactions of its namesake](proxy-old-lease-loses-transactions.md) |
| refusal | [Each restart of a busy proxy failed a call of the `libsql` package](proxy-restart-redirects-rust-client.md) |
| refusal | [After a refused upload, the next request on that connection fails, even another client's](refused-upload-breaks-next-request.md) |
| refusal | [The shell's `.schema` failed on a schema that isn't UTF-8](shell-cant-show-latin-schema.md) |
| refusal, **open** | [The shell stops at the second of two dumps](shell-refuses-second-dump.md) |
| refusal | [`paddock shell` takes a script's own ROLLBACK for a lost transaction, and fails the script](shell-rollback.md) |
| refusal | [A script failed on limits that none of its statements reached](shell-shares-limits.md) |
| refusal, **open** | [A feed's consumer that handles ten rows a second never gets its snapshot](slow-consumer-never-gets-snapshot.md) |
| refusal | [A slow query on a healthy worker was given up and resent, again and again](slow-query-resent.md) |
| refusal | [A socket's hello adds to its first request's wait](socket-hello-adds-to-the-wait.md) |
| refusal | [Requests that are queued in a WebSocket's transaction each wait 9 s in turn](socket-requests-wait-in-turn.md) |
| refusal | [A worker that was stopping answered a valid write with 400](stop-calls-valid-request-malformed.md) |
| refusal, **open** | [A stop fails a WebSocket's call that is on its way](stop-fails-socket-call-on-its-way.md) |
| refusal | [A busy WebSocket has calls fail when its server stops or reloads](stopping-server-fails-busy-socket.md) |
| refusal | [A stopping server told a WebSocket's statement only to try again, though its transaction was gone](stopping-socket-hides-lost-transaction.md) |
| refusal | [A body of over 32 MiB got a reset in place of 413](too-large-body-gets-reset.md) |
| refusal | [A keyed call with a time gets `KEY_REUSED` when the upgraded Go client repeats it](upgraded-client-respells-keyed-time.md) |
| refusal | [Web pages couldn't call `/v1/execute`, `/v1/batch` or `POST /`](web-pages-cannot-call-v1-execute.md) |
| minor | [An oversized chunk size may get its 400 only after a minute](bad-chunk-size-waits-a-minute.md) |
| minor | [`retryingFetch` sends a slow query again after its event loop has stood still](blocked-event-loop-resends-query.md) |
| minor | [A request waits past 10 s while a crowd leaves a silent worker](due-request-waits-behind-a-leaving-crowd.md) |
| minor | [The SQLite library took a tenant's name for a local file if a URI encoded it](encoded-name-becomes-local-file.md) |
| minor | [A request whose token or tenant had ended stayed on a cut-off worker for 9 s](ended-token-waits-on-cut-off-worker.md) |
| minor | [A FAIL inside a trigger's statement passes for not applied](fail-in-trigger-passes-for-not-applied.md) |
| minor | [A tenant's feed missed an update from 0.0 to -0.0](feed-misses-the-sign-of-zero.md) |
| minor | [A Go call that met SQLite's `FAIL` passed for not applied](go-call-fails-but-is-applied.md) |
| minor | [A late report of progress goes to the connection's next request](late-progress-goes-to-next-request.md) |
| minor | [The SQLite library called a refused write's outcome unknown](library-doubts-refused-write.md) |
| minor | [Polls of a feed wake an idle tenant again and again](polled-feed-wakes-idle-tenant.md) |
| minor | [The proxy dropped `Paddock-Patience`](proxy-ignores-patience.md) |
| minor | [Three limits of embedded replicas aren't in the manual](replica-limits-are-not-in-the-manual.md) |
| minor | [`Transact` repeated a transaction whose statement was too large](transact-repeats-large-statement.md) |
| minor | [paddock-fetch's `transaction` sent a request that was too large for 30 s](transaction-repeats-too-large-request.md) |
| minor | [Open transactions passed the Go client's `MaxConns`](transactions-pass-max-conns.md) |

## operations

| Severity | Bug |
|---|---|
| loss | [A prune by release 0.5.0 deleted a snapshot that a legal hold keeps](earlier-prune-ignores-legal-hold.md) |
| loss | [A fork that was made during `tenant key set` stayed under the earlier master key](fork-stays-under-retired-master-key.md) |
| loss | [A group's rotation left keys under the earlier master key, and didn't say so](group-rotation-skips-own-keys.md) |
| loss | [A worker that woke from a pause ran abandoned calls, over later ones](paused-worker-runs-abandoned-restore.md) |
| loss | [A rotation just after an alias had moved left tenants under its earlier key](rotation-after-alias-update-keeps-earlier-key.md) |
| loss | [A tenant's rotation during a cluster's restore left its forks under the earlier master key](rotation-during-restore-skips-forks.md) |
| loss | [A second restore of many tenants went back to the first one's time](second-bulk-restore-goes-to-first-ones-time.md) |
| loss | [A tenant's rotation left its forks and its old backups under the earlier master key](tenant-rotation-skips-forks-and-old-backups.md) |
| wrong | [A cancelled request runs again if its writer fails before it has answered](cancel-dies-with-its-writer.md) |
| wrong | [A write that is reported as cancelled commits](cancelled-write-commits.md) |
| wrong | [A cancelled write is sent again, and commits](cancelled-write-is-resent-and-commits.md) |
| wrong | [The status says that all is well while a worker's certificate for clients has expired](expired-certificate-looks-well.md) |
| wrong | [A fix with `--into` resumed another cluster's run, and skipped tenants](fix-resumed-in-another-cluster-skips-tenants.md) |
| wrong | [`node list` shows a full store as up, and the status counts workers in place of domains](full-store-is-listed-as-up.md) |
| wrong | [The status says not redundant just after an ordinary move](moved-tenant-is-called-not-redundant.md) |
| wrong | [The status said that no plain copy was left, while workers' logs had a purged tenant's rows](no-plain-copy-said-too-early.md) |
| wrong | [During an outage, the dashboard shows old or invented figures as current](old-figures-shown-as-current.md) |
| wrong | [After a power cut, the status says redundant while a tenant can't be served](redundant-after-power-loss.md) |
| wrong | [The status says redundant while a tenant can't be served, once all but one of its dead workers are removed](redundant-after-removing-a-member.md) |
| wrong | [The status says `redundant` while all of a tenant's workers are dead](redundant-while-all-workers-dead.md) |
| wrong | [The status said `redundant` while tenants had lost their template's files](redundant-with-a-lost-template.md) |
| wrong | [The status said "All is well" while a store had lost its files](redundant-with-damaged-packs.md) |
| wrong | [The status says redundant while a store's disk hangs](redundant-with-hung-store-disk.md) |
| wrong | [The status says redundant while a tenant's standbys can't reach each other](redundant-with-standbys-apart.md) |
| wrong | [The drain of a worker that was down got 409, and applied](refused-drain-applies.md) |
| wrong | [The status calls a store misplaced after its group has its directories again](rejoined-store-stays-misplaced.md) |
| wrong | [A restored cluster tagged a group at a time whose deleted tenants it lacked](restored-cluster-tags-a-partial-past.md) |
| wrong | [A shred didn't name a store that had just died with the key](shred-silent-on-store-that-just-died.md) |
| wrong | [`accept-loss --stores` says that no group was waiting, while one waits](slow-stores-seem-not-to-wait.md) |
| wrong | [`status --redundant` and `status --wait 0s` succeed whatever the status is](status-gate-always-passes.md) |
| wrong | [The status says "All is well" with a coordinator that has never come up](status-misses-absent-coordinator.md) |
| wrong | [The status said "All is well" for a second after a migration had failed](status-misses-fresh-migration-failure.md) |
| wrong | [The status says nothing of a worker whose first check of storage hasn't passed](status-misses-unchecked-worker.md) |
| wrong | [After an accepted loss of stores, the status overlooked tenants that had lost their template](status-overlooks-tenants-of-lost-template.md) |
| wrong | [The status said that all was well while a migration was stuck](status-well-while-stuck.md) |
| wrong | [The status says not redundant while a writer passes a claim that came to nothing](stray-claim-is-called-a-repair.md) |
| wrong | [`migrate status` claims a sweep while a restore is unfinished](waiting-sweep-shows-as-running.md) |
| leak | [`x;=1+1;` passed both guards against formulas in CSV](csv-hides-formula-after-semicolon.md) |
| leak | [After an accepted loss, an issuer that was added again took its earlier tokens](issuer-added-after-accepted-loss-takes-earlier-tokens.md) |
| leak | [One worker of 0.6.0 brought back a removed issuer's tokens for good](old-worker-drops-issuers-cutoff-for-good.md) |
| leak | [`paddock query > out.csv` let a tenant's text run as a formula](query-writes-formulas-by-default.md) |
| leak | [A tenant that was restored into another cluster took a provider's earlier tokens](tenant-restored-elsewhere-takes-earlier-tokens.md) |
| leak | [A worker that is listed as down creates plain tenants after `group encrypt` has succeeded](worker-that-missed-group-encrypt-stores-plain-rows.md) |
| outage | [A node whose standard error is blocked stands still when a peer dies](blocked-stderr-stops-failover.md) |
| outage | [`can-stop` said yes while the nodes that would stay were cut off from each other](can-stop-missed-cuts-between-those-who-stay.md) |
| outage | [After a new package was installed, a crash upgraded one node](crash-upgrades-one-node.md) |
| outage | [One damaged key's record stopped every rotation for good](damaged-key-record-stops-every-rotation.md) |
| outage | [One dead connection to Vault kept cold tenants from waking for minutes](dead-connection-to-vault-strands-tenants.md) |
| outage | [Disabling an alias's earlier key also closed the tenants under its present key](disabled-key-behind-alias-closes-other-tenants.md) |
| outage | [A slow key store behind AWS KMS closed every open tenant](external-key-store-hiccup-closes-tenants.md) |
| outage | [A node that had failed didn't exit while nobody read its log](failed-node-waits-for-its-log.md) |
| outage | [After a slip, `paddock init` made a new cluster or secret, or advised deleting the id](init-misleads-after-a-slip.md) |
| outage | [A worker's own cache takes its log's room, and then keeps it from starting](own-cache-fills-disk-for-good.md) |
| outage | [A plan may move two stores of a group, if it is to hosts that they once had](plan-forgets-where-stores-are.md) |
| outage | [A plan took workers' flags that overrode it, or with which no worker starts](plan-takes-any-workers-flags.md) |
| outage | [Restarting a proxy stops its application for 5 s, and loses a transaction](proxy-restart-strands-transaction.md) |
| outage | [An upgrade from 0.2.0 by the manual fails requests, while the status says that all is well](rolling-upgrade-stops-tenants.md) |
| outage | [A stopping worker cut off its direct clients' transactions, and so stopped their tenants for 7 s](stopping-worker-strands-transaction.md) |
| outage | [A Vault Proxy that couldn't log in closed every open tenant](vault-proxy-without-login-closes-tenants.md) |
| refusal | [`paddock dev` never started once its workers' and stores' directories were emptied](dev-takes-id-from-coordinator.md) |
| refusal | [Without its `temp/` folder, a worker failed larger statements until it was restarted](lost-temp-folder-is-not-remade.md) |
| refusal | [A stopping worker exits in the middle of a forwarded export](stopping-worker-cuts-forwarded-export.md) |
| minor | [After an old copy of storage, `accept-loss --all` seemed to name every tenant that had gone back](accept-loss-names-only-waiting-tenants.md) |
| minor | [`accept-loss` said that no tenant waited while its workers were starting](accept-loss-passes-over-starting-workers.md) |
| minor | [The dashboard hides some of a tenant's troubles, and blames healthy workers](dashboard-says-what-is-false.md) |
| minor | [The dashboard showed false states](dashboard-shows-false-states.md) |
| minor | [A drain of a dead worker never returned while the coordinators were down](drain-of-dead-worker-never-returns.md) |
| minor | [With two zones drained, the manual's steps never ended, and the status gave wrong advice](drained-zones-leave-no-standbys.md) |
| minor | [Half a first line made the log of `tenant restore` unusable](half-header-blocks-restore-log.md) |
| minor | [A request's last attempt hid why it had been refused](last-attempt-hides-the-reason.md) |
| minor | [A level that couldn't be saved at first was never saved](level-unsaved-after-a-disk-error.md) |
| minor | [A lost file of the audit log keeps the status at "not redundant", with no remedy](lost-audit-file-is-never-well.md) |
| minor | [Five of an operator's steps mislead, or leave something behind](operators-steps-mislead.md) |
| minor | [Four small faults of the commands](small-command-faults.md) |
| minor | [The status advised `migrate retry` without the name that it needs](status-advises-retry-without-name.md) |
| minor | [The manual misdescribed how exact the counts of usage are](usage-counts-are-inexact.md) |
| minor | [The manual both refused UTF-16 databases and described them](utf16-docs-disagree.md) |
| minor | [A worker sometimes wrote to 1 GiB of memory as it started](worker-clears-its-heap-at-start.md) |
| minor | [A worker on the wrong storage takes 25 s to stop](wrong-storage-delays-stop.md) |

## tests

| Severity | Bug |
|---|---|
| minor | [The test of a full backlog starved its own writer](backlog-test-outlives-its-tenure.md) |
| minor | [The application's benchmark took a stale list of lines for a right one](bench-passes-a-stale-list.md) |
| minor | [Trials with a safeguard switched off depended on races, and one sound trial proved nothing](controls-masked-by-other-safeguards.md) |
| minor | [A test of lost hang-ups failed now and then](hang-up-test-acknowledges-continue.md) |
| minor | [More tests failed on a busy machine](more-tests-fail-under-load.md) |
| minor | [The benchmarks' PostgreSQL sometimes found its port taken](postgres-port-taken.md) |
| minor | [The simulation took a true "not redundant" for a false alarm](simulated-moves-skip-their-checkpoint.md) |
| minor | [Three tests failed on a busy machine](three-tests-fail-under-load.md) |
| minor | [The trial without the stores' fence sometimes never starts](unfenced-trial-never-starts.md) |
| minor | [verify reports lost writes when somebody removes a worker from a cluster that it joined](verify-calls-removed-worker.md) |
| minor | [`paddock verify` fails if a statement gives up waiting for its rowids](verify-rejects-busy-for-rowids.md) |
| minor | [`paddock verify` fails if a large statement is refused unread](verify-rejects-unread-statement.md) |
