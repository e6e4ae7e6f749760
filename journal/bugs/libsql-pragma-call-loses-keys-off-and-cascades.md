# The libsql package's pragma() loses foreign_keys=OFF, and a DELETE cascades

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A script called `db.pragma("foreign_keys = OFF")` and reloaded its customers. No call failed, and every invoice was gone.

**Cause** That call is a cursor, and any cursor counted as proof that its client keeps the stream, so it left no note.

**The fix** Such a cursor is treated as any lone PRAGMA is. It is refused with a tenant's token, and leaves a note with any other. [The rules](../keys-off.md) give the cost.
`TestALoneSwitchIsRefusedToATenantsToken` shows it.
