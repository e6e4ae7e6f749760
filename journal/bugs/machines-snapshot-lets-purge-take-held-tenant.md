# After whole hosts go back to a snapshot, a purge can erase a tenant whose hold was lost

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model). The old copy had every worker's directory too. A purge then erased a tenant that had got a legal hold after the snapshot.

**Cause.** Each worker's memory of the orders went back too, and it still vouched for them. Such a memory is the same, byte for byte, as a current one when no order has changed since the copy.

**Fix.** No purge, shred or deletion of a tag runs while the record awaits confirmation, whatever the workers remember. The code by which a worker vouched is gone. Workers still put back what they remember.
A shred can now be repeated only after the confirmation, so the status goes on naming the undone ones until each is repeated, or until a second confirmation.

**Cost.** After a loss or a restore, the operator must confirm before purging a damaged tenant. One who confirms without repeating a lost hold can still purge its tenant.

**Tests.** `TestNothingIsPurgedUntilTheRecordIsConfirmed` and `TestUndoneShredsOutlastOneConfirmation`.
