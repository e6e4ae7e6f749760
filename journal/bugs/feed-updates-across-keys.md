# A feed's update can change a row's key, or join two different rows

Status: open
Area: clients
Severity: wrong

**Found** by an independent tester (a model).

The manual says that a row whose key changed is deleted and inserted. But `SET email = lower(email)` on a `COLLATE NOCASE` key of a table `WITHOUT ROWID` comes as one `update`, so a copy by key has the row twice.
And when a migration rebuilds a table with a `TEXT PRIMARY KEY` and a gap in its rowids, each `update` has one row as `before` and the next as `after`, and the last row is deleted.
A copy by rowid stays right, but one by key loses rows, and webhooks fire falsely. The tenant's own data is unharmed.

**Cause** The differ pairs rows by rowid, or by their key's collation, and takes a rebuilt table for the same one.

**Tried** A developer (a model) sent a `delete` and an `insert` whenever the keys differ. For a table `WITHOUT ROWID`, that breaks the tested rule that a key comes once in a commit (`mirror_test.go`).
For a rebuilt table, by reading, the events' order would still lose rows in a copy by key.

**Test** The expected failure [`feed_updates_across_keys.py`](../../openbugs/cases/feed_updates_across_keys.py).
