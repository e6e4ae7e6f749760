# A Go call that met SQLite's `FAIL` passed for not applied

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it. An `Exec` that met `RAISE(FAIL, ...)` kept its earlier rows, though the table said that it was not applied.

**Cause.** Keeping those rows is all that sets `FAIL` apart from `ABORT`, and the schema or the statement has to ask for it. The table named the other SQL that keeps a part, and missed this.

**Fix.** At first only the manual changed. Now the writer adds `"kept_rows": true` to an error whose statement has committed rows, and the client puts `ErrOutcomeUnknown` in its chain. So any other error again means that nothing was applied.

Wrapping every `Exec` in a transaction would drop rows that the SQL asks to keep, and make the Go client differ from SQLite and from every other client. It would also change the body of calls with a key, which would get `KEY_REUSED` across an upgrade.

**Test.** `TestOurClientsRunAllThatTheyAreGivenOrFail` shows both results.
