# A snapshot from before a tenant's first commit names a later txid

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), on reading [the change](../write-turn.md) that spares a transaction the wait for later commits. That change had not been released.

**How it shows** A transaction reads an empty tenant, and another client then creates a table. The transaction's next answer rightly has no table, but its `Paddock-Txid` is 1 and not 0.

**Cause** The answer now rested on its snapshot alone, which is txid 0. That value also means "shows nothing", and such an answer names the latest commit.

**The fix** The answer also waits for the tenant's first commit, if there is one, and counts that as unseen.

**Test** `TestASnapshotFromBeforeTheFirstCommitNamesNone`.
