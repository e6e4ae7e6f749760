# A stopping server says "not run" to a fetch of a cursor whose batch has committed

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it, before any release had it. A cursor's batch committed 15,000 rows while its proxy stopped, and another long call put off the socket's close. `@libsql/hrana-client` reported that the batch was not run.

**Cause** A socket that had stopped running requests said so of every message, and the client takes a fetch's error for that of the whole batch.
Reading that client showed a second path: it fails every pending call with the error of a `close_sql`.

**The fix** Such a fetch gets `OUTCOME_UNKNOWN`, and a close gets no answer but the socket's own close.

**Test** `TestALateFetchOrCloseDoesNotSayThatACallWasNotRun`.
