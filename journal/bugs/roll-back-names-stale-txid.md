# Undoing a rollback at the txid that it reported lost commits

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Under four writers, `roll-back` reported 616 as the last txid, and had undone 619 acknowledged commits. A restore to 616 lacked seven rows.

**Cause.** The command read the txid before it sent the restore, and the tenant went on committing while the restore opened its history.

**Fix.** The restore notes the last txid within its write turn, keeps it in its receipt, and answers with it as `undo_txid`. The command prints that. The figure in the question before it is still from a moment earlier.

**Tests.** `TestARollbackNamesTheTxidThatUndoesIt`, `TestARepeatedRestoreNamesTheSameTxidToUndoIt`.
