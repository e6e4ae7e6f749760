# `AUTOINCREMENT` gives an id twice, after a script that vacuums and then fails

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model). A concurrent transaction had added a row. A script then ran `VACUUM`, failed inside a transaction, and closed its stream. The row was committed with an id that its table had given before.

**Cause.** Reserved rowids go by root page, which `VACUUM` moves. Forgetting them was put off while the stream had a transaction open, and a stream that was closed or expired never came back to it.

**Fix.** Leaving the write turn does it, by whatever path. `TestAStreamThatEndsInATransactionAfterAVacuumGivesNoIDTwice` shows it.
