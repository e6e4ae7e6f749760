# A lent transaction took the rowid of an open concurrent one

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A concurrent transaction and one that a standby ran each inserted a row. Both got the same id, and the concurrent one's `COMMIT` got `SQLITE_BUSY`.

**Cause.** The borrower knows nothing of the writer's reservations, and uses SQLite's own rowids.

**Fix.** A loan and a reservation never stand together. The writer lends nothing while a rowid is reserved, and a concurrent transaction's write first recalls the loan that stands. Sending the reservations with the loan wouldn't do, since more can be made while it stands.

The cost falls on a tenant that mixes the two kinds. Its ordinary transactions run at the writer more often, and a concurrent write may wait for a round trip to the borrower, or for a read lease if the borrower has died.

**Test.** `TestALoanBesideConcurrentTransactionsGivesNoRowIDTwice` tries each order. It used to expect the conflict, and now expects both commits, with different ids.
