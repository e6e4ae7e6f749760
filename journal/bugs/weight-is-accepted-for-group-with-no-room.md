# A move fills the disks of a group that has no room for it

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). A group with 31 MB free was given 4.5% more slots, and one of those had a tenant of 100 MB. The move filled its three disks, and the tenants that were there already could make no checkpoint.

**Cause.** The command took every slot to be of its group's mean size, and the mover copied until the disks were full. Adding a group checked no room at all.

**Fix.** Before each batch, the mover adds up the files that it lacks. It begins only if each holder that answers would keep a 25th of its space, and otherwise the status names the store.
That costs one more listing of the batch's files, before the seal. The command still goes by the mean, since an exact answer would list every file that is to move, and would be out of date by the time it did.
A batch that is sealed already is always finished. `TestAMoveStopsBeforeABatchThatWouldFillAStore` shows it.
