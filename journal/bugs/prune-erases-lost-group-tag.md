# A prune erases the last copy of a group's tag that storage has lost

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). After an old copy of storage, a prune took the snapshot that had the tag. That happened to one that was pending, one with no end, and one whose end had been put off.

**Cause.** Those facts are only in the cluster record, and the prune judged old copies by today's. It looked at no snapshot.

**Fix.** Each state is judged by the groups' tags of its own record, less those that have since ended. The latest snapshot with a tag that the record has lost stays, if any tenant in it has the last copy. It stays whole.

`TestAPruneSparesEachKindOfTagThatStorageHasLost` shows it.
