# A long cursor carries `defer_foreign_keys` into the next transaction

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model). One cursor read 5,000 rows, committed a transaction that had deferred its keys, and began another. That one deferred them too, so `ON DELETE RESTRICT` didn't stop a `REPLACE`.

**Cause.** A long cursor's baton leaves before its later steps run, and has the stream's switches as they are then.

**Fix.** While keys are deferred, a cursor doesn't start early if a later step begins or ends a transaction and one stays open. Such a cursor must therefore fit `result_bytes`.
`TestALongCursorEndsTheDeferralOfKeysWithItsTransaction` shows it. Clearing the switch in the baton would be wrong where the `COMMIT` has a condition, and is skipped.
