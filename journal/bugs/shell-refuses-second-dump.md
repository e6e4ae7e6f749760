# The shell stops at the second of two dumps

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. Two of Python's dumps came in one script, and the second failed on a foreign key. 0.4.0 loaded both if the first was long.

**Cause** [An earlier fix](shell-keeps-keys-off-after-commit.md) turns keys on at the first one's `COMMIT`.

**Wrong guess** Keys stayed off if the next statement opened as a dump does. That [let orphans commit](shell-takes-next-transaction-for-dump.md), which is worse, so we undid it.

**The fix** Keys stay on. If the whole of the next transaction only defines things, and fills each table right after creating it, the shell creates its tables first and defers its keys to its `COMMIT`. A wrong guess loses no check.

**Cost** Such a transaction waits in the shell's memory for its `COMMIT`. One of over 64 MiB, or with a virtual table, runs as it stands. SQLite scans a child table that has no index for each later parent, so large ones load slowly.

**Test** `TestMovingIn`.
