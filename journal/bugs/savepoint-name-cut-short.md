# `DB.Script` reported a rollback of a write that had applied

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), with random scripts: `SAVEPOINT "a"; SAVEPOINT "x""a"; RELEASE a; INSERT …`.

**Cause** `sqltext.SavepointOf`, which the writer's plan uses too, cut a name at a doubled quote. It also trimmed quotes that were part of the name, and folded letters beyond ASCII. So different savepoints passed for one.

**Fix** It unquotes and folds as SQLite does, at no cost.

**Test** `TestASavepointsNameIsReadAsSQLiteDoes` in `internal/base/sqltext`.
