# After a long dump, the shell ran the next transaction with foreign keys off

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. A hand-written `BEGIN TRANSACTION;` followed a dump of 3,000 rows, and its orphan committed. 0.4.0 has it too.

**Cause** [The fix for two dumps in one script](shell-refuses-second-dump.md) took that opening alone for a second dump.

**The fix** We undid that fix. The second dump now loads with keys on.

**Test** `TestMovingIn`. The tester's script passes.
