# A statement that outlasted a pause of storage rolled its transaction back silently, and the rest committed

Status: open

An independent tester (a model) found it, by looking for places where the error of a failed read of storage is dropped.

## How it showed

1. Import a database of 6 MB with two accounts of 1000, and an FTS5 table `notes` whose pages lie far from them.
2. Send `BEGIN IMMEDIATE` and a debit of 100, and keep the baton.
3. Pause all stores for 10 s, and send `PRAGMA quick_check(notes)` on that baton. It answers `ok` when they are back.
4. Send the credit, and `COMMIT`.

The credit commits by itself, the COMMIT says "no transaction is active", and the accounts have 1000 and 1100.
`SELECT count(*) FROM pragma_table_info('accounts'), notes` does the same. After a pause of 3 s all is right.

`PRAGMA table_list` and a bare `PRAGMA quick_check` didn't show it. The statement must both mark its connection and connect
a virtual table in its first compilation, which sees only the tables that it names.

## Cause

Connecting the virtual table reads a page. That read gives up after 8 s, which breaks the connection and sets its cause.
`Conn.prepare` compiles a marking statement a second time, and clears the cause first. The second compilation succeeds, and
`Conn.execute` returns the empty cause of the broken connection as success. `run.afterCall` closes the connection, but
counts the transaction as lost only if the statement failed.
