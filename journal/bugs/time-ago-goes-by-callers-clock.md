# `--at-time 90m` counts back from the caller's clock

Status: fixed
Area: tenants
Severity: wrong

An independent tester (a model) suspected it from the code, and a developer (a model) showed it with a test. On a machine whose clock was off, a restore, a fork, an export or an undelete gave the data of another time.
That breaks the promise that a time goes by the cluster's.

**Cause.** The command subtracted the duration from its own time.

**Fix.** It asks `GET /v1/time`, and refuses if no two machines agree. `audit --since` and `backup restore` ask too. `backup export` has no cluster, so it keeps to its own clock. It costs one more call.

**Test.** `TestHowLongAgoGoesByTheClustersTime`.
