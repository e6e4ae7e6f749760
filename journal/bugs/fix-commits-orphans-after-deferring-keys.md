# A fix that turned `defer_foreign_keys` off again committed orphans

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** `PRAGMA defer_foreign_keys = on; UPDATE accounts SET id = 2; PRAGMA defer_foreign_keys = off` succeeded as a fix, and left rows whose parents were gone.

**Cause.** SQLite forgets the broken keys when that PRAGMA is turned off. Migrations guarded against that, and fixes didn't.

**Fix.** In a fix, that PRAGMA fails while SQLite counts any broken key.

**Test.** `TestAFixCannotForgetTheKeysThatItHasBroken` in `e2e`.
