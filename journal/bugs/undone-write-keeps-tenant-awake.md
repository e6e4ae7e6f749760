# A write that its request undid keeps the tenant awake

Status: fixed
Area: tenants
Severity: minor

Found by an independent tester (a model), reading [the fix that keeps its answer](undone-write-loses-its-answer.md). It came with that fix. It needs no fault, and nothing is lost.

**Promise** A tenant sleeps after two idle minutes, or `--idle-after` (docs/internals/architecture.md).

**Steps** Begin a concurrent transaction. In one request send a write, `ROLLBACK` and a close. No stream is left, but the tenant is still open after ten times `--idle-after`. Every run.
By the code it sleeps after five minutes, and not earlier when its worker is full either.

**Control** Without that write, or with the program from before the fix, it sleeps.

**Cause** The stream lingers with its answer until `streamIdle`, and `Database.Busy` (internal/worker/engine/database.go) counts every stream.
By the code, up to 8 such streams also count towards the tenant's 256, and in `paddock_sql_streams` and `paddock_sql_streams_expired_total`.

**Fix** A stream that is held only for a resend counts neither as busy nor towards the 256 (`streamsInUse`). That goes too for those of [transactions that ended themselves](rolled-back-streams-refuse-transactions.md), which had the same fault.
The two metrics still count them, since they are held.

**Cost** A resend that comes after the tenant has slept gets `STREAM_EXPIRED`. Nothing applied either time.

**Tests** `TestAResentWriteThatItsRequestRolledBackGetsItsFirstAnswer` and `TestTransactionsThatEndedThemselvesLeaveRoomForOthers`. The latter now checks the bound of 8 directly, since the 256 no longer shows it.
