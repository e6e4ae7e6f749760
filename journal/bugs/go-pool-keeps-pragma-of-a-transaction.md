# A PRAGMA of one `database/sql` transaction stayed on the pool's connection

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). After a transaction with `ignore_check_constraints`, another caller overdrew an account.

**Cause** The driver dropped a connection only after a failed script with a PRAGMA, though a transaction may leave one too.

**Fix** It also drops one whose transaction had a PRAGMA. A temporary table still stays on its connection, as with any driver for SQLite.

**Test** `TestATransactionOfTheGoClientLeavesNoPragmaBehindAndDropsNoKey`.
