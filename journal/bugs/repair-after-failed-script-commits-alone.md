# After a script has failed at its COMMIT, a repair commits without the script's writes

Status: limit
Area: clients
Severity: loss

- Symptom: A repair commits without its script's writes
- Trigger: `executeMultiple()` or `exec()` failed at its `COMMIT`, and the program goes on as if the transaction were open
- Remedy: Send the whole script again, or use `transaction()`

It is what is left of [an earlier bug](libsql-script-failed-commit-commits-the-rest.md). A developer (a model) showed it with the clients' requests.

One `executeMultiple()`, or one `exec()` of the `libsql` package, has a `BEGIN`, a line, and a `COMMIT` that fails on a deferred key. SQLite would keep that transaction open. A program that counts on this adds the missing invoice, which is stored without its line.

**Cause** Both clients send a close with the script, which rolls the transaction back.

**Why it stays open** The repair is, byte for byte, the next write of a program that has taken the error for the end of its transaction, as those do that work with 0.4.0.
`@libsql/client` sends it on a new stream, so nothing even ties it to the script. The `libsql` package would keep its stream if the close failed, but then every program that sends no `ROLLBACK` after a failed script would stop for good.

**To avoid it,** send the whole script again after an error, or use the client's `transaction()`.
