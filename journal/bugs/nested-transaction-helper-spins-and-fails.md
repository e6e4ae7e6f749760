# A nested `transaction()` spun for 30 s after a move, and the outer one wasn't run again

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), with Drizzle.

**Cause** The inner call repeated its `SAVEPOINT` in the lost transaction until its time was up, and so was the outer one's.

**Fix** Given a transaction in place of a database, it runs once.

**Test** "a nested call leaves a lost transaction to the outer one", in `clients/js`.
