# A late report of progress goes to the connection's next request

Status: fixed
Area: clients
Severity: minor

**Found** by an independent tester (a model), who read the code. No release has it.

**Cause** The Go client's lone requests [had moved to the loop](../request-path.md), where all requests of a connection shared one function for their responses of 102.
A writer's report that was passed on just after its request had been answered would count for the next one, which might be another tenant's. The client would then wait too long for that one. No answer was affected.

**Fix** Each request has its own function, which does nothing once its answer has begun.

**Test** `TestARequestHearsOfNoProgressOfTheOneBefore` in `internal/base/httpconn`.
