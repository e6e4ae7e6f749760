# A write with no key that waited over a minute got KEY_EXPIRED

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A large INSERT waited 85 s for memory while small writes went on. It then got 504 "an earlier send may have been applied", though it was sent once.

**Cause.** A worker numbers the keys that it makes. A checkpoint forgets their receipts after a minute, and raises a floor past them. That floor also passed the lower number of the request that still waited.

**Fix.** An attempt pins its key in the book of receipts, and pruning keeps the floor at or below it. Letting a pinned key pass the floor would keep fewer receipts, but would break the one invariant:
a receipt is forgotten only together with a horizon that refuses its key. It costs each request two short holds of the book's lock.

**Test.** `TestAKeyDoesNotExpireWhileItsAttemptWaits`.
