# `paddock verify` blamed a healthy worker for a paused one's late answer

Status: fixed
Area: cluster
Severity: minor

**Found** by a developer (a model), in one of seven runs of `TestARestartBesideASilentNode/worker` during [the work on overload](../overload-redesign.md).

**How it showed** A statement "via worker-3" got `STREAM_EXPIRED` after 11.2 s, just as the paused worker-0 resumed.

**Cause** The record was wrong. Some transactions send each request to any worker, and the history named the worker that was drawn. But this one had a WebSocket, which stays with the worker of its `BEGIN`.
That was worker-0, whose log is the only one with the request: `took=11.069s attempts=1`. A paused worker is excused. The same mistake could also excuse a healthy worker for a late answer.

**Wrong guess** That the hold of 9 s and the 2 s for a proof had added up. [They could](proof-outlasts-the-hold.md), but didn't here.

**Fix** The history names the worker at the socket's other end. The checker, its limits and the requests are as they were.

**Test** `TestASendOverWebSocketIsRecordedAtTheWorkerOfItsSocket`.
