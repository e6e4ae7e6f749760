# JDBC says "Query does not return results" in place of `STREAM_EXPIRED`

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). After a failover, a prepared query threw those words, so a program that retries gave up.

**Cause.** As for [Active Record's empty records](active-record-gets-empty-records.md), a failed description was told as 0 columns.

**Fix.** The prepare fails, with the server's error. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
