# The shell stops at the second of two dumps

Status: open
Area: clients
Severity: refusal

- Symptom: The shell stops at a foreign key in the second of two dumps
- Trigger: Two of Python's dumps come in one script
- Remedy: Make `PRAGMA foreign_keys=OFF;` the script's first line

An independent tester (a model) found it. Two of Python's dumps came in one script, and the second failed on a foreign key. 0.4.0 loaded both if the first was long.

**Cause** [An earlier fix](shell-keeps-keys-off-after-commit.md) turns keys on at the first one's `COMMIT`.

**What we tried** Keys stayed off if the next statement opened as a dump does. That [let orphans commit](shell-takes-next-transaction-for-dump.md), which is worse, so we undid it.

Then keys stayed on, and the shell moved a later dump's tables to its front and deferred its keys to its `COMMIT`. That loaded plain dumps, but an independent tester (a model) broke it, and we undid that too.
SQLite counts deferred violations in one number. A parent for a row that the first dump had left without one lowers it, so an orphan could commit, or a sound pair of dumps fail. Keys to a unique index, or to a missing table, also failed.

**Test** The case of this name in `openbugs`.
