# A Commit inside Transact commits without the key, and the call reports a failure

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. A function for the Go client's `Transact` ended with `return tx.Commit(ctx)`. The call committed, and said that the transaction had ended. Repeated with its key, it committed again.

**Cause** `Commit` took the key from its own context, and `Transact` then tried to commit a second time. Only `COMMIT` statements were guarded.

**The fix** Inside `Transact`, `Commit` fails before it sends anything. To let it commit with the key was the other way, but an error of the function after that would again have hidden a commit.

**Test** `TestOnlyTransactCommitsItsTransaction`.
