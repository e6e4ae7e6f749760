# A `DELETE` that passes for a query commits in a read-only transaction

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model). `WITH z AS (SELECT $a(')) DELETE FROM entry --')) SELECT 1` deleted rows after `BEGIN TRANSACTION READONLY`, in a request that had the write turn for another statement.

**Cause.** To SQLite, `$a(')` is one parameter, in Tcl's style. Our tokenizer saw a string begin there, and so found the verb `SELECT`. The fuzz test that compares the two left out all text with such a sign.

**Fix.** The tokenizer measures parameters and doubled quotes as SQLite does, which let five copies of that logic go. A statement is also refused if `sqlite3_stmt_readonly` says that it writes and its text didn't.
`TestAParameterHidesNoWriteFromAReadOnlyTransaction` shows it, and `FuzzAgreesWithSQLite` no longer leaves out parameters.
