# A slow query on a healthy worker was given up and resent, again and again

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** With `MaxConns: 1`, a SELECT of 4 s was sent about 20 times, and failed.

**Cause.** The probe that compares two workers waited for the connection that the query held. So the healthy worker seemed cut off.

**Fix.** Probes use the unbounded connections of [open transactions](transact-starves-itself.md). A worker has one comparison at a time.

**Test.** `TestASlowQueryThatHoldsTheLastConnectionRunsOnce` in `client`.
