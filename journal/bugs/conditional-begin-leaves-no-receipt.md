# A keyed batch whose BEGIN is conditional leaves no receipt, so its resend commits a write that the first send skipped

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A request that can write, resent with its key, gets the first answer. That covers SQL errors."

**How it showed.** A keyed batch has a SELECT, a `BEGIN` if that failed, and an INSERT if it succeeded. The table is missing, so the INSERT is skipped and a transaction stays open. The stream is closed, and the table made. The same body with the same key then gets another answer, and commits the INSERT. 3 runs of 3. With no `BEGIN`, or the usual `BEGIN` on success and `COMMIT`, it gets the first answer.

**Cause.** internal/worker/engine/basis.go leaves no receipt if this attempt ended inside a transaction. With a conditional `BEGIN`, another attempt may not.

**Of the same kind.** [keyed-commit-answered-without-committing](keyed-commit-answered-without-committing.md) is the converse, on the same line.

**Fix.** A request gets a receipt if its text has a write after a BEGIN that an attempt may skip: one with a condition, or one that isn't first in its script. That costs such a request one more record.

**Test.** `TestAWriteAfterABeginThatMayBeSkippedHasAReceipt`.
