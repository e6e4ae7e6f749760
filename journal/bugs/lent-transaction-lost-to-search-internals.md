# A lent transaction was lost if it selected FTS5's internal values

Status: fixed
Area: transactions
Severity: refusal

An independent reviewer (a model) found it. A transaction that a standby ran selected the raw result of `fts5_locale()`, or the debugging query `'*reads'`. Its `COMMIT` got `STREAM_EXPIRED`, and nothing wrong was stored.

**Cause** Both values described the connection, so the borrower and the writer gave different ones. The first began with 16 random bytes of the connection's, and the second counted the pages that it had read.

**Fix** Those 16 bytes are now the same on every connection, and `'*reads'` gives 0. To look for them in the SQL wouldn't do, since the second can come as an argument.
The cost is that a blob can be made to pass for a text with a locale. A client could already do that, by selecting the function's result first.

**Tests** `TestBothRunsOfARequestGetOneAnswer`. `TestEveryFunctionHasAClass` fails for a new function that nobody has classed, and `TestNoFunctionOrPragmaLosesALentTransaction` runs each function and PRAGMA in a lent transaction.
