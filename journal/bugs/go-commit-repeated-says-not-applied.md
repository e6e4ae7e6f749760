# `Tx.Commit`, called again after an unknown outcome, said that nothing was applied

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), who followed the manual's advice to call again with the same key.

**Cause** The second call returned the session's own error, which isn't `ErrOutcomeUnknown`.

**Fix** It returns the first call's error. A new transaction with the same key learns the outcome.

**Test** `TestACommitInDoubtStaysInDoubtWhenItIsCalledAgain`.
