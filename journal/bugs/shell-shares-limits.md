# A script failed on limits that none of its statements reached

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model), with 50 slow INSERTs, and with 20 large SELECTs.

**Cause** The shell put up to 500 statements in a request, and the limits on time and results are for a request.

**Fix** Only an INSERT with no SELECT and no RETURNING shares a request, since dumps would be slow otherwise. Every other statement costs a round trip. Such INSERTs still share the time limit if their triggers are slow, and the manual says so. Resending from the statement that hit a limit was rejected: in a transaction, the limit has already ended it.

**Test** `TestMovingIn`, in `e2e`.
