# On a libSQL replica, a query that was prepared earlier misses its transaction's writes

Status: client
Area: clients
Severity: loss

- Symptom: A query misses its own transaction's writes, so a wrong value may commit
- Trigger: On a replica of the `libsql` package, it was prepared before the transaction
- Remedy: Prepare it inside the transaction, or use `@libsql/client`

An independent tester (a model) found it. With the `libsql` package, a transaction read a balance of 100 and debited it three times. Each read gave 100, and the tenant committed 70 in place of 40.

**Cause** The package chooses between its file and the tenant when it prepares a statement. Paddock gets no request for the query.

**Why it is open** What arrives is a `BEGIN`, some `UPDATE`s and a `COMMIT`, which is also what a correct transaction with no reads sends. To refuse it would refuse every `transaction()` and `batch()` through a replica.
The server has no say in local reads, since the file changes only in a sync. Prepare queries inside their transaction, as `@libsql/client` does.

**Checked** by a second developer (a model), on paper. The read reaches neither the server nor anything that an answer can change, and its stale value comes back as an ordinary argument. So only the package can mend it.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
