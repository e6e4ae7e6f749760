# The shell stops at the second of two dumps

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it, before any release had it. Two of Python's dumps came in one script, and the second failed on a foreign key.

**Cause** [An earlier fix](shell-keeps-keys-off-after-commit.md) turned keys on at the first one's `COMMIT`.

**The fix** They stay off if the next statement opens another dump. As in 0.4.0, a script with a second `BEGIN` among its first 500 statements counts as no dump, and runs with keys on.

**Test** `TestMovingIn`.
