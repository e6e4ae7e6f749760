# After a long dump, the shell ran the next transaction with foreign keys off

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. A hand-written `BEGIN TRANSACTION;` followed a dump of 3,000 rows, and its orphan committed. 0.4.0 has it too.

**Cause** [The fix for two dumps in one script](shell-refuses-second-dump.md) took that opening alone for a second dump.

**The fix** We undid that fix, so the second dump is refused again.

**Test** The case `shell-refuses-second-dump` in `openbugs` fails if keys stay off there. The tester's script passes.
