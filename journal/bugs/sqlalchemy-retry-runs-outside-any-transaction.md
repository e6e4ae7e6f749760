# After a failover at `COMMIT`, SQLAlchemy's connection commits each statement

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). Half of a later transfer stayed, although the program had rolled it back.

**Cause.** SQLAlchemy sends no `ROLLBACK` after a failed `COMMIT`, so the next `BEGIN` failed. The manual sent that from a `begin` listener, after whose failure SQLAlchemy begins no more transactions on that connection.

**Fix.** In the library, a `BEGIN` ends a lost transaction whose `COMMIT` has failed. A `BEGIN` can fail for other reasons, so the manual's `engine_for` now replaces the dialect's `do_begin`, whose failure SQLAlchemy handles. It also rolls back after a failed `COMMIT`, and no longer begins a transaction under `AUTOCOMMIT`, which lost its writes. `TestEachFrameworkBearsAFaultAtEachRequest` and `TestEngineForLeavesNothingBehindInItsPool` show it.
