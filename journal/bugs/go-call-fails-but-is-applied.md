# The Go client's table of errors leaves out SQLite's `FAIL`

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it. An `Exec` that met `RAISE(FAIL, ...)` kept its earlier rows, though the table said that it was not applied.

**Cause.** Keeping those rows is all that sets `FAIL` apart from `ABORT`, and the schema or the statement has to ask for it. The table named the other SQL that keeps a part, and missed this.

**Fix.** Only the manual changed: it names `FAIL`, and says that a `Batch` undoes it. Wrapping every `Exec` in a transaction would drop rows that the SQL asks to keep, and make the Go client differ from SQLite and from every other client. It would also change the body of calls with a key, which would get `KEY_REUSED` across an upgrade.

**Test.** `TestOurClientsRunAllThatTheyAreGivenOrFail` shows both results. It passes on the old code too.
