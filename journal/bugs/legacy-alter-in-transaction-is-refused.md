# legacy_alter_table=ON is refused inside a transaction

Status: fixed
Area: sql
Severity: outage

An independent tester (a model) found it, before any release had it. A tenant's token got `SQLITE_MISUSE`. The admin token left a note that barred every later `ALTER TABLE`.

**Cause** [The first rules](../keys-off.md) overlooked that a transaction can't lose its stream unnoticed.

**The fix** There the PRAGMA is neither refused nor noted, and each switch's note is now changed by itself. `TestProgramsThatFinishLeaveNoNote` shows it.
