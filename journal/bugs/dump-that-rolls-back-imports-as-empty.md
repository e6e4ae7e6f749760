# A dump that ended with a plain `ROLLBACK` was imported as an empty tenant

Status: fixed
Area: imports
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The import succeeded, and the tenant had no tables.

**Cause.** Only sqlite3's own line, `ROLLBACK; -- due to errors`, counted as a failure.

**Fix.** An import refuses a dump whose last statement, apart from PRAGMAs, is a `ROLLBACK`.

**Test.** `TestDumps` in `e2e`.
