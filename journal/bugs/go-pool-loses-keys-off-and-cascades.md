# The Go driver's pool loses foreign_keys=OFF, and a DELETE cascades

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A pool of one connection turned keys off. A query timed out, the pool opened another connection, and the next `DELETE` cascaded.

**Cause** The driver showed that it keeps its stream, so it left no note.

**The fix** The note stands until that stream turns keys on. `Session.Close` does so, and a pool's closing of a connection doesn't. [The rules](../keys-off.md) give the cost.
`TestASessionEndsItsNoteAndAPoolsConnectionDoesNot` shows it.
