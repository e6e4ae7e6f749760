# A quoted rowid in a new generated column was read as text

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** After `ADD g AS ("rowid")`, every row had that word.

**Cause.** The check of double quotes compiles the expression in a query, which finds the rowid. A generated column can't.

**Fix.** Such an expression gets backquotes, so SQLite refuses it unless a column has that name.

**Test.** `TestAQuotedRowIDInANewGeneratedColumnIsNoText`.
