# An import from standard input lost the commits in a live -wal file

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model), with `tenant import NAME - < FILE`. It exited 0 with 1 row of 100.

**Cause** The check for a `-wal` or `-journal` ran only for a named file.

**Fix** Standard input gets the same check, by the path that the system has for it. A pipe has no path, so a header that says WAL mode is refused there. A warning would have left the loss. It costs those who pipe a checkpointed file in WAL mode a step. A hot rollback journal beside a piped file leaves no sign in it, and can't be seen.

**Test** `TestMovingIn`, in `e2e`.
