# A lent transaction is lost when it draws a rowid, or selects a full-text table's hidden column

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent reviewer (a model), who ran 50 unusual statements in lent transactions. No release had loans.

**How it shows** The `COMMIT` gets `STREAM_EXPIRED`, the writer logs an error, and it lends that tenant no more until its tenure ends. Nothing wrong was stored, since the writer compares the answers (N3).

**Cause** Two results came from the connection's past, and so differed between the borrower and the writer. Once a table has the highest possible rowid, SQLite draws new ones, and did so with its own generator.
And an FTS5 table's hidden column, which has the table's name, counts the cursors that the connection has ever opened. An ORM whose model has that column for `MATCH` selects it with the rest.

**The fix** Such rowids come from the statement's chance, as `random()` does. FTS5's count starts again whenever no cursor is open. To number a cursor one above the open ones was rejected,
since a closed cursor's number could then name another within one statement.

Two values that exist to describe the connection [were mended later](lent-transaction-lost-to-search-internals.md).

**Tests** `TestBothRunsOfARequestGetOneAnswer`.
