# The next run of a keyed transaction that was lost to silence fails too

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), who saw it once. A developer (a model) then showed it in a test of the engine.

**How it showed.** Its stream had a temporary table, or over 8 KiB of stored SQL. The next run with the key failed, and only the one after it succeeded.

**Cause.** The stream outlived its transaction, and `resent` still found it by the key, so the new run got the lost transaction's baton.

**Fix.** `forfeit` makes the stream forget the key that opened it.

**Test.** `TestAKeyedTransactionThatWasSilentCanRunAgain`.
