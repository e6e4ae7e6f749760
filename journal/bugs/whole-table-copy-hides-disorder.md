# An overtaken transaction could copy `sqlite_sequence`, and commit

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), by reading. A developer (a model) showed it on the real program.

**How it showed.** A concurrent transaction inserts a row with id 1, and runs `INSERT INTO b SELECT * FROM sqlite_sequence`. Another gets id 2, and commits first. The first then committed, with 2 in `b`, where SQLite always gives its own id.
The manual makes that a conflict. A copy of a table that the transaction had added to was one already, since it walks along that table.

**Cause.** SQLite copies a whole table into a like one without compiling the SELECT, and only a compiled one was noted.

**Fix.** The look-up of the copy's source is noted too.

**Cost.** In an overtaken transaction, such a copy counts as any other write with a subquery.

**Test.** `TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs/in_a_copy_of_a_whole_table…`.
