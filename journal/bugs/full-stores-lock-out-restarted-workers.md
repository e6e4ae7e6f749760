# A worker that restarts while the stores are full refuses every token

Status: fixed
Area: access
Severity: outage

An independent tester (a model) found it.

**Breaks** "A nearly full store still reads and deletes". 0.2.0 passes. The changelog speaks only of storage that is down.

**Shows** Leave 16 MiB free on each store, so that they take no heads. Restart a standby's worker. Through it a read of an open tenant, a listing and every other call with a token get 503,
"this worker hasn't reached storage since it started", though it can read storage. Once each worker has restarted, nothing can be listed. The control restarts none. Needs root.

**Cause** The fix for a restarted worker's revoked tokens brought it in. `followKeys` takes no token until `tryEnrol` has written the worker's head.
A worker whose earlier start is enrolled is already found by every revocation, so for tokens it needs only to read its head and then the record.

**Right** The read and the listing get 200.

**Fix** A starting worker first reads its head. If an earlier start left one, and its own enrolment fails, it takes tokens once it has read the record, and goes on trying to enrol.
It costs one read at each start. A worker that has never enrolled still refuses tokens on full stores, since no revocation would find it.

One gap is left, by reading. If a worker's only earlier start died with its head on one store, a listing may miss that head. A revocation then overlooks the worker
only if it is also listed as down, and still hasn't enrolled although the stores take heads again.

`TestOnlyAnEarlierEnrolmentGivesATermToAWorkerThatCannotWriteItsOwn` shows it.
