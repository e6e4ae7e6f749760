# After a long cursor with a conditional ROLLBACK, half a transaction committed

Status: fixed
Area: transactions
Severity: loss

**Found** by an independent tester (a model), who was trying to break [the fix of the cursor's limit](read-only-cursor-hits-result-limit.md). No release had it.

**Cause** A cursor's baton leaves first. It took a conditional `ROLLBACK` for certain, and so was outside the transaction. The client's next statements then committed one by one.

**Fix** A cursor doesn't start early while its transaction's end depends on a condition, or is still to come after a write. It then has the limit on results, as it had before. The last case of `TestACursorThatOnlyReadsHasNoLimit` gained a `ROLLBACK`, since it no longer starts early without one, and asserts the same.

**Test** `TestALongCursorWithAConditionalRollbackLeavesItsTransactionWhole`.
