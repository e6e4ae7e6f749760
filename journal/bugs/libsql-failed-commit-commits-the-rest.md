# With the libsql package, the rest of a transaction commits alone after its COMMIT has failed

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. A `COMMIT` failed on a deferred key. The program added the missing invoice to commit again, as SQLite allows, and the invoice was stored without its line.

**Cause** The package sends a close with any `COMMIT`. That rolled the transaction back, and the next statement began a new stream. Only a pipeline that *meant* to leave its transaction open [had its close refused](../closing-streams.md).

**The fix** That close fails too, so the package keeps its baton, and all but `ROLLBACK` fails. It repeats the statement's error, since the package shows only that of the close: our first try hid the constraint behind `STREAM_EXPIRED`.
The same holds if the transaction was lost before, or its `COMMIT` is refused on the way. Clients that don't ask `get_autocommit` before their close are done with the transaction, and are served as before.
To keep the transaction open would be just like SQLite. But a program that sends no `ROLLBACK`, which worked on 0.4.0, would then lose its later writes with no error.

**Test** `TestNothingCommitsAloneAfterAFailedCommitThatCameWithAClose`.
