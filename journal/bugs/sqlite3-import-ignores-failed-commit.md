# The `sqlite3` program's `.import` loses its rows with no error

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), with the program of SQLite 3.40 and the SQLite library, by putting the tenant to sleep just before the `COMMIT`. The program printed nothing and exited with 0, and the table had none of the rows.

**Cause.** The server refuses the `COMMIT`, and the library returns that error, but the program doesn't look at it. We first listed that as a limit.

**Fix.** In a process named `sqlite3`, the library notes each failure until the program asks for its message. One that is never asked for goes to the standard error, and the program exits with 1.
A failing `sqlite3_close` would print a line, but leave the exit status at 0. A copy of the program under another name gets neither. `TestAnImportWhoseCommitIsLost` shows it.
