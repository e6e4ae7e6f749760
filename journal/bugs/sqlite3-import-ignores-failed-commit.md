# The `sqlite3` program's `.import` loses its rows with no error

Status: limit
Area: clients
Severity: loss

- Symptom: `.import` in the `sqlite3` program prints nothing and exits with 0, but the table has none of the rows
- Trigger: Its transaction is lost after the last row, as in a failover, and the program ends without another statement
- Remedy: Send `BEGIN` before `.import`, and `COMMIT` after it

An independent tester (a model) found it with the program of SQLite 3.40 and the SQLite library, by putting the tenant to sleep just before the `COMMIT`.

**Why no server can prevent it** The server refuses the `COMMIT`, and the library returns that error, but the program doesn't look at it. Any later statement of that connection fails.
Inside a transaction of the user's, `.import` sends no `COMMIT`, and the user's own is checked.

**Test** `TestAnImportWhoseCommitIsLost` shows both the loss and the remedy.
