# The SQLite library passes over some of what a program asks

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). `PRAGMA count_changes` and three like it did nothing. The server's function or collation stood in for the program's own, if the call had an `ORDER BY` or the collation came from `sqlite3_collation_needed`. `sqlite3_txn_state` said READ after a plain `BEGIN`. A clock that was a day fast gave `OUTCOME_UNKNOWN` for a write that had been refused.

**Cause.** Each was a case that the library didn't look for.

**Fix.** The first three are refused, and the others give the right answer. `TestNamesRefusalsThreadsAndInterrupts` and `TestAStampThatIsRefusedLeavesNoDoubt` show it.
