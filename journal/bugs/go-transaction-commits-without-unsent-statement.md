# A Go transaction committed without a statement that couldn't be sent

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), whose program ignored "connection refused" at a credit, and committed the debit alone.

**Cause** The writer loses a transaction when it refuses a request, but it never hears of one that wasn't sent. The client guarded only a transaction's first statement.

**Fix** Any failure to send inside a transaction ends its session. Only a `Commit` may be tried again.

**Test** `TestNothingCommitsWithoutAKeyOrAStatementThatWasLostOnTheWay`.
