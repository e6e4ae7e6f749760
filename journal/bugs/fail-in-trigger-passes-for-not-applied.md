# A FAIL inside a trigger's statement passes for not applied

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it. An insert through a view's trigger met `RAISE(FAIL, ...)` and committed its row, but the Go client's error didn't say so.

**Cause** [The first fix](go-call-fails-but-is-applied.md) went by SQLite's count of changes, which lacked that row.

**The fix** It goes by whether the commit wrote a page. `TestAnErrorSaysWhetherItsStatementHasCommittedRows` shows it.
