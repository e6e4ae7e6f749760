# A lent transaction commits other random values than its client was shown

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent reviewer (a model), by reading, and then shown with a test. No release had it.

**How it shows** A borrower answers a statement such as `INSERT ... RETURNING uuid4()`, and restarts. The writer recalls the loan, and gets an empty return. Then an earlier send of the same request, which had been delayed,
reaches the writer. The client goes on and commits. The row has another UUID, or another time, than the client was shown.

**Cause** The writer noticed a forgetful borrower only by a baton whose number was ahead of the stream's. The late copy ran afresh, with its own chance, and raised the stream's number to just that of the borrower's baton.

**The fix** The stream keeps the number at which its loan ended. A borrower's baton that is beyond it loses the transaction, whatever has run since.

**Tests** `TestALateCopyOfARequestCantStandInForOneThatItsBorrowerForgot`.
