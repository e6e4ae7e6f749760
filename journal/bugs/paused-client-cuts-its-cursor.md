# A Go client that has stood still for 15 s takes its healthy worker for silent

Status: fixed
Area: clients
Severity: refusal

Found by an independent tester (a model). Nothing is lost.

**Promise** The client leaves only a worker that has answered nothing, health checks included, and "a slow query on a healthy worker is never sent twice" (docs/applications/go-client.md). A body is cut only after a still minute (docs/reference/api.md).

**Steps** Open a `Cursor` of 50 MB, and stop the client's process for 17 s.

When it goes on, the cursor ends at once with "the worker stopped answering". Seven runs of seven. Under load, calls that were under way during longer pauses got `ErrOutcomeUnknown` with the same words.
By reading, a slow query is interrupted and sent again, and the proxy does likewise.

**Control** After 2, 5 or 13 s the cursor is whole.

**Cause** `Table.Leave` (internal/base/health/client.go) gives up after `clientPatience` by the clock, on the watch's first look. The health check that this look has begun hasn't had time to return.

**Fix** The 15 s count only time in which some request keeps watching the worker: a gap between two looks counts for at most 400 ms.
The rule of 1.25 s is as it was. It needs another worker's answer, and after a silence of all it already gives the others a moment to follow.

**Cost** A client that keeps standing still takes longer to leave a lone worker that is really silent.

**Not covered** A proxy that wakes after a request's 10 s have passed still gives that request up, since its answer is due.

**Test** `TestAClientsOwnPauseIsNotItsWorkersSilence` in `health`.
