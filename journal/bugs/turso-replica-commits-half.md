# A Turso replica commits a debit without its credit

Status: fixed
Area: clients
Severity: loss

The manual warned of it, and an independent tester (a model) reported it as a bug. With `remoteWritesExperimental`, a transaction had one `exec` and one `batch`. No call failed, and the tenant had only the first row.

**Cause** `@tursodatabase/sync` runs a `batch` on its own file. The rest goes through `@tursodatabase/serverless`, in an old version.

**A wrong first fix** refused pulls to tokens that can write. That broke replicas that only read, and [didn't stop one whose file existed](existing-turso-replica-still-commits-half.md).

**The fix** The replica's `BEGIN` is refused, also for programs that never met the bug. `TestTursoCannotCommitHalfATransaction` shows it. [Writes that stay wholly local](turso-replica-keeps-its-writes.md) remain.
