# Active Record commits the rest of a lost transaction, row by row

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The writer died in the third of five nested transactions, whose errors were caught. The fourth and fifth committed by themselves.

**Cause.** `ROLLBACK TO` failed in a lost transaction, so Active Record threw the connection away, and went on with a new one that was in no transaction.

**Fix.** [The library now follows the transaction itself](../library-failures.md#transactions). An inner `ROLLBACK TO` succeeds and leaves it lost, even if the connection has ended. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
