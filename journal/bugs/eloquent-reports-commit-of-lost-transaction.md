# Eloquent's `DB::transaction` returns well, though a failover has lost all of it

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). An import caught the errors of its nested transactions. The writer died in the last, and the outer call returned with nothing stored. Django's `atomic` did the same.

**Cause.** `ROLLBACK TO` failed in a lost transaction. Eloquent then kept its depth, and never sent the `COMMIT` that would have failed.

**Fix.** [The library now follows the transaction itself](../library-failures.md#transactions). An inner `ROLLBACK TO` or `RELEASE` succeeds and leaves it lost. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
