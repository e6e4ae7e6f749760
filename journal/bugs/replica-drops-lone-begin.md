# On a replica of @libsql/client, a lone BEGIN succeeds and does nothing

Status: client
Area: clients
Severity: loss

- Symptom: A transaction on a replica commits by halves, or is lost, with no error
- Trigger: A replica of `@libsql/client` is sent `BEGIN` alone, or a script with no `COMMIT`
- Remedy: Use `transaction()` or `batch()`

An independent tester (a model) found it. 0.4.0 has it. A program sent `BEGIN`, a debit, a credit that failed, and `ROLLBACK`, each by `execute()`. The debit stayed. An `executeMultiple()` with a `BEGIN` and no `COMMIT` succeeded, and stored nothing.

**Cause** The client rolls back any open transaction when a call ends, as it does on a local file. The next call comes on a new stream.

**Why it is open** We recorded its requests. Those of `execute("BEGIN")` are, byte for byte, those of a correct program that runs a prepared `BEGIN` and then a prepared `ROLLBACK` with the `libsql` package.
Its script's request is that of a correct `exec()` whose transaction goes on. So to refuse the `BEGIN` would end those programs' transactions, and to fail the `ROLLBACK` would break their rollbacks. The debit looks like any client's.

**To avoid it,** use `transaction()` or `batch()`.

**Test** The case of this name in `openbugs`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
