# The Go driver's pool loses foreign_keys=OFF, and a DELETE cascades

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A pool of one connection turned keys off. A query timed out, the pool opened another connection, and the next `DELETE` cascaded.

**Cause** The driver showed that it keeps its stream, so it left no note.

**The fix** The note stands until that stream turns keys on. A pool's closing of a connection doesn't end it. [The pool now keeps it](exit-with-keys-off-leaves-cascades-refused.md), where the tenant did at first. [The rules](../keys-off.md) give the cost.
`TestAGoProgramsSwitchesBindOnlyItsOwnPool` shows it.
