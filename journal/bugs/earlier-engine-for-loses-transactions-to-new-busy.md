# With the `engine_for` of 0.6.0, a long transaction makes another thread's statements commit one by one

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). A `BEGIN IMMEDIATE` failed after 5 s, and the retry's `rollback()` undid nothing. No release had this.

**Cause.** The library had begun to wait for its own process's turn by the `busy_timeout`, where 0.6.0 queued at the server. That helper begins no more transactions on a connection once a `BEGIN` has failed.

**Fix.** [A `BEGIN` whose timeout is 5 s or more queues at the server](../library-failures.md#waiting) again. So, as in 0.6.0, it costs a holder that stays silent for 5 s its transaction, even in the same thread. `TestPythonsOwnModule` shows it.
