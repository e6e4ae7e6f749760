# A sealed batch's tenants stay refused after the first group of stores is put back

Status: open
Area: storage
Severity: outage

**Found** by an independent tester (a model), in [a trial of moves of slots](../trials/storage.md#moves-of-slots-and-restores-that-are-cut-short).

**How it shows** The first group alone is put back to a copy from the middle of a move. If a batch was sealed in that copy, and the new group is ahead, that batch's tenants stay refused: 3 to 5 of 120, in 7 runs of 13. The status offers only remedies that need other copies. No tenant that answered lacked a commit.

**Cause** The copy's seal refuses those slots until the move goes on. But a move stops when a group is ahead of the first, so that [an older map can't bring back lost history](late-map-brings-back-lost-history.md). So nothing ends the seal.

**Not fixed** No fix was tried, for lack of time.

**No case** The copy must be taken while a batch is sealed, and no seal lasted 2 s. The tester's runs met that by chance, and there was no time to make it steady.
