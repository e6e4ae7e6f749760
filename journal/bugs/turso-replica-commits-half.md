# A Turso replica commits a debit without its credit

Status: fixed
Area: clients
Severity: loss

The manual warned of it, and an independent tester (a model) reported it as a bug. With `remoteWritesExperimental`, a transaction had one `exec` and one `batch`. No call failed, and the tenant had only the first row.

**Cause** `@tursodatabase/sync` runs a `batch` on its own file. The rest goes through `@tursodatabase/serverless`, and looks like any whole transaction of that client.

**The fix** The replica has one token for pulls and writes, so a pull now needs a token that can't write. That ends `remoteWritesExperimental`, also for programs that never met the bug,
and replicas that only read need a new token. `TestTursoCannotCommitHalfATransaction` shows it. [Writes that stay wholly local](turso-replica-keeps-its-writes.md) remain.
