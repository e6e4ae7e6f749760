# A result that a move cuts short says `SQLITE_BUSY`, and the next step repeats its rows

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). A C program stepped again, as is usual, and summed thousands of rows twice.

**Cause.** The SQLite library gave a cursor's late `UNAVAILABLE` the same code as a refusal before the first row.

**Fix.** A result is taken whole, and sent for again if it is cut short. `TestAResultThatAMoveCutsShortGivesEachRowOnce` shows it.
