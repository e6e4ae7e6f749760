# A Turso replica whose file exists still commits half a transaction

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. Each of that replica's writes also committed and then threw 403.

**Cause** [The first fix](turso-replica-commits-half.md) refused pulls to tokens that can write. A replica that has its file pulls only after it has committed.

**The fix** That is undone, so any token pulls again. The replica's `BEGIN` or `SAVEPOINT` is refused instead. It is known by its bytes, which the 0.2 series of `@tursodatabase/serverless` writes, so that old client's own transactions are refused too.
A later version of the replica that writes other bytes would not be known. `TestTursoCannotCommitHalfATransaction` shows it with the real client, on a file that exists.

An independent tester (a model) found that `@tursodatabase/serverless` 1.1.3 is refused too. 1.2.3 and 1.4.1 are not.
