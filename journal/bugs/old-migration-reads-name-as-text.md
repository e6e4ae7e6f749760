# A migration that 0.2.0 stored reads a missing column's quoted name as text

Status: open

**Found** by an independent tester (a model). It is [fixed for requests and for migrations that are added or amended](quoted-name-becomes-text.md).

**How it shows** A stored migration says `UPDATE users SET name = "full_name"`, and there is no such column. Each tenant that takes it after the upgrade has every name replaced by the word `full_name`, with no error.

**Cause** Steps that an earlier release stored lack `quotes_names`, and run by SQLite's old rule.

**Not fixed** Such a word can't be told from a string in double quotes, which 0.2.0 allowed. To refuse it would stop every new or cold tenant at a migration that is sound, and that the others have taken.

**Case** `openbugs/cases/old_migration_reads_name_as_text.py`, which restores a backup that 0.2.0 made.
