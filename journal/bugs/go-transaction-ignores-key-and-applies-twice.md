# Inside a transaction, the Go client silently dropped a key, so the write applied twice

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), with a key on a statement of `database/sql`, and with a key on `Begin` and none on `Commit`.

**Cause** A transaction's statements never carry the key, which is for its `COMMIT`, and nothing noted that they had had one.

**Fix** A transaction that has seen a key commits only with that key. A statement is refused if its key could never reach the `COMMIT`.

**Test** `TestATransactionOfTheGoClientLeavesNoPragmaBehindAndDropsNoKey`.
