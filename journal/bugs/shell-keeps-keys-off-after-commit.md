# The shell keeps foreign keys off after a script's COMMIT

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. 0.4.0 has it. A script for an empty tenant made its tables between `BEGIN TRANSACTION;` and `COMMIT;`, and then inserted rows. One with no parent committed, and an upsert's `ON UPDATE CASCADE` didn't run.

**Cause** Python's dumps open so, and need keys off. The shell counted every later `INSERT` as part of the dump.

**The fix** A dump ends with its `COMMIT`, and a script with an upsert is no dump. A transaction that only makes tables and inserts rows still counts as one, and the shell reports any rows that lack their parents.

**Test** `TestMovingIn`.
