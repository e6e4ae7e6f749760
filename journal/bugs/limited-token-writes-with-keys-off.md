# A limited token committed with foreign keys off

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A cursor had a long query, then `;PRAGMA foreign_keys=OFF` with a leading semicolon, then `BEGIN`. With its baton, a clerk's token left orphans.

**Cause.** One reader of SQL text passed over leading semicolons and another didn't, so the cursor didn't foresee the switch, and sent a baton that had keys on. The next request turned them on inside the transaction, where that does nothing, and noted that it had. The check of rights believed that note.

**Fix.** Any of four changes would have stopped it. The readers of a statement's first words share one function. A cursor fails if its switches end otherwise than its baton says. A connection fails if SQLite hasn't taken a switch. And the check of rights asks SQLite for its switches.

**Test.** `TestACursorsBatonHasTheSwitchesOfItsLastStep`.
