# A shell that was interrupted ran half a statement

Status: fixed
Area: clients
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** `producer | paddock shell` got SIGHUP or Ctrl-C when the producer had written `DELETE FROM c` and not yet its `WHERE`. In about one try in ten, every row went.

**Cause.** The signal ends the producer too. The shell runs a last statement that has no semicolon, and could send it before its own signal was handled.

**Fix.** It waits 200 ms before such a statement, unless that came as an argument. A producer that dies alone in mid-statement still can't be told from `echo "SELECT 1"`, as with `sqlite3`.

**Test.** `TestAStatementThatASignalHasCutShortIsNotRun`.
