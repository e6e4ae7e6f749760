# After a failed SAVEPOINT script, a serverless connection refuses everything

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it, before any release had it. `SAVEPOINT a; ...; RELEASE a` failed, and the program rightly sent `ROLLBACK TO a; RELEASE a`. That and all later calls got `STREAM_EXPIRED`.

**Cause** [An earlier fix](serverless-compat-failed-script-swallows-later-writes.md) lost the script's transaction at once.

**The fix** The next statement decides. A `ROLLBACK TO` shows that the program knows of the transaction, which then goes on. `TestNoWriteOfServerlessJoinsTheTransactionOfItsFailedScript` shows it.
