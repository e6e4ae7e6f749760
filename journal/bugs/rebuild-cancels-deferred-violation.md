# Rebuilding one table lets a migration commit rows that break another's deferred foreign key

Status: open

**Found** by an independent tester (a model). Release 0.2.0 is not affected.

**Shows** A migration deletes an account that entries refer to by a deferred key. It then rebuilds the unrelated `invoices`: copy out, drop, create, copy back. `migrate add` exits 0, and `PRAGMA foreign_key_check` lists the entry. So with `DEFERRABLE INITIALLY DEFERRED`, with `PRAGMA defer_foreign_keys=ON`, and inside the migration's own `BEGIN`. The control has no rebuild, and fails rightly.

**Cause** SQLite keeps one count of deferred violations. `Script.watched` (engine/migration.go) drops `invoices` with foreign keys off, so its `lines` aren't counted. Copying the rows back with keys on subtracts them all the same, which cancels the account's violation. `Drops.Check` (engine/alter/drop.go) skips the "untouched" keys.

**Right** The migration fails. For example, if any violation was outstanding at or after an unenforced drop, check every key.
