# A large backup exits with 0 though its snapshot can't be restored

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A place with 10,500 tenants lost one tenant's files. The next run exited with 0, and that tenant couldn't be exported from its snapshot.
The manual also admitted that a place of over 100,000 objects was only sampled for refusals. While mending both, we found that a file which had been cut short passed at any size.

**Cause.** Between two full passes, a run took over the earlier snapshot's entries without looking at the place. A probe read an object's first byte, and not its size.

**Fix.** Every run tries every object, and compares each file's size with the index. If anything that it would take over is missing, it makes a full pass. It reads all wrapped keys too, and stores again those that it can't.
[The design](../unreadable-backups.md#every-run-tries-every-object) has the cost. `TestEveryRunToALargePlaceMakesASnapshotThatRestores` and `TestEveryRunBesideAFollowerMakesASnapshotThatRestores` show it.
