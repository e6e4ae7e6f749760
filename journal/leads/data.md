# Leads in backups, deletion, migrations and the shell

An independent tester (a model) saw these once, and judged them small:

- A script that opens with `PRAGMA defer_foreign_keys=TRUE;` and has only `CREATE` and `INSERT` is refused if its last statement has no semicolon, or if it says `BEGIN TRANSACTION;` after 600 statements. 0.2.0 ran both, and the changelog gives no step.
- A CRLF script with quoted line ends and one last LF now fails, after its statements have applied.
- In a migration, an `ALTER COLUMN` after a parent's `DROP TABLE` drops the table of old orphans that the two share. The migration is then blamed for those orphans.

These were only read in the code:

- A migration with mixed line ends and a quoted CR alone, which 0.2.0 stored, now reads as other SQL, so adding its folder again should get 409. The error advises `amend`.
- One tenant whose takeover is stuck, with its head on one store, fails its page of the listing, and so the whole backup.
- A listing now writes, to settle heads, so it may fail on full stores.
- 0.2.0's `paddock backup` asks new nodes about every tombstone on every run. It works, but slows with their number.
