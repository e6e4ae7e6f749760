# The Go client reported success for a script that it had rolled back

Status: fixed
Area: clients
Severity: loss

**Found by** an independent tester (a model): `DB.Script` with `BEGIN` and no `COMMIT` returned nil, and applied nothing. The shell calls that an error.

**Cause.** A `DB`'s call closes its stream, which rolls back what is open, and each statement had succeeded.

**Fix.** It is an error. The client tells from the script's text, savepoints included, by the code that already followed a failed script's transaction.
To ask the writer with `get_autocommit` would have changed the body, and so [a keyed call's hash](upgraded-client-respells-keyed-time.md).

**Cost.** A script that only reads, and leaves its transaction open, now fails too.

**Test.** `TestGoClient/a_script_that_leaves_its_transaction_open_fails`.
