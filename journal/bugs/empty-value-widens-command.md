# An empty token file ran as the admin, and some commands took an empty flag for none

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model), who deleted rows with what should have been a read-only token.

**Cause** An empty token let the folder's admin token stand in. Only commands that talk to a cluster refused empty flags.

**Fix** An empty token file is refused, as are empty flags of every command, the workers' flags of a plan, and `--expires-in 0s`.

**Test** `TestMovingIn` and `TestMistakesInWorkersFlagsAreRefusedAtOnce`, in `e2e`.
