# last_insert_rowid() in a call of its own is silently 0

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it. 0.4.0 has it. One call inserted an invoice, and the next a line with `last_insert_rowid()`, which stored 0.

**Cause** Each call had a new stream. [The guard for closed streams](../closing-streams.md) knew only of transactions, PRAGMAs and temporary tables.

**The fix** A request that opens and closes its stream can't use that function, or `changes()`, before it has written. That also refuses a first `INSERT` of several rows that refer to each other so.
That guard read only the statement's text, and spared streams that stay open. [A wider rule has replaced it](libsql-still-stores-rowid-zero.md).

**The first fix missed the `libsql` package itself,** as another independent tester (a model) found: we hadn't run the first tester's script again. It puts a space before the brackets, and gets a baton by preparing the statement.
So `last_insert_rowid()` in a closing request with a baton is refused too, outside a transaction, if its stream has never changed a row. [`changes()` is not](changes-refused-after-update-of-no-rows.md).

**Test** `TestARequestCannotAskAboutTheWriteOfAClosedStream`.
