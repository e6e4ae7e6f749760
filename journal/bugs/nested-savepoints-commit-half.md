# After a failed script with nested savepoints, later statements committed one by one

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test: `SAVEPOINT a; SAVEPOINT b; …; RELEASE b` failed, and its client's own `ROLLBACK` ended the transaction. The application, which meant `a` to stay open, had its next UPDATE committed.

**Cause.** Any `RELEASE` counted as the script's meaning to end its transaction, and a `SAVEPOINT` after that began none.

**Fix.** The script's savepoints are followed by name. If one would have stayed open, the transaction counts as lost.

**Test.** `TestAScriptThatLeavesItsTransactionOpenLosesItWhenItFails`.
