# last_insert_rowid() in a call of its own is silently 0

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it. 0.4.0 has it. One call inserted an invoice, and the next a line with `last_insert_rowid()`, which stored 0.

**Cause** Each call had a new stream. [The guard for closed streams](../closing-streams.md) knew only of transactions, PRAGMAs and temporary tables.

**The fix** A request that opens and closes its stream can't use that function, or `changes()`, before it has written. That also refuses a first `INSERT` of several rows that refer to each other so.
The guard reads only the statement's text, so a call in a view, or with a space at its brackets, still gives 0. So does one from a pool that closes its streams later, which looks like a new connection.

**Test** `TestARequestCannotAskAboutTheWriteOfAClosedStream`.
