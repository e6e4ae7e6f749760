# On a libSQL replica, last_insert_rowid() is 0 after an insert

Status: client
Area: clients
Severity: wrong

- Symptom: `last_insert_rowid()` or `changes()` gives 0
- Trigger: It is selected on a libSQL replica, outside a transaction
- Remedy: Use the result of the write

An independent tester (a model) found it, as what remains of [a fixed bug](libsql-still-stores-rowid-zero.md). Outside a transaction, a program inserted an invoice, selected `last_insert_rowid()`, and stored a line that refers to 0. `changes()` gives 0 too.

**Cause** The client sends the write to the tenant, and runs the query on its own file.

**Why it is open** Paddock gets no request for that query, and the 0 comes back as an ordinary argument. The count belongs to the client's connection, so no page of the file can set it. No fix was built.

**To avoid it,** use the result of the write itself, or a transaction.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
