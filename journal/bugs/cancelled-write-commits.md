# A write that is reported as cancelled commits

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it. About a third of cancelled short `UPDATE`s committed. So did a cancelled transaction whose writer had lost storage.

**Cause** A statement outside a transaction didn't look for a cancel after its last check. And an attempt that ended with a passing error was sent again, with no memory of the cancel.

**The fix** A request looks once more when it can no longer be cancelled, before its record is appended. If it has changed anything, it is undone, and each statement fails. If it can't be answered, it gets `CONFLICT`.
So a cancel now also undoes the request's earlier statements. Migrations and fixes look too. `TestACancelledRequestCommitsNothingAndIsRefusedForGood` shows it.
[A writer that dies first](cancel-dies-with-its-writer.md) took the cancel with it, which is a bug of its own.

**A wrong first fix** gave `CONFLICT` in both cases. That left no receipt, so [a resend committed](cancelled-write-is-resent-and-commits.md).
