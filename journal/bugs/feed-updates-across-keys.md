# A feed's update can change a row's key, or join two different rows

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model).

The manual says that a row whose key changed is deleted and inserted. But `SET email = lower(email)` on a `COLLATE NOCASE` key of a table `WITHOUT ROWID` comes as one `update`, so a copy by key has the row twice.
And when a migration rebuilds a table with a `TEXT PRIMARY KEY` and a gap in its rowids, each `update` has one row as `before` and the next as `after`, and the last row is deleted.
A copy by rowid stays right, but one by key loses rows, and webhooks fire falsely. The tenant's own data is unharmed.

**Cause** The differ pairs rows by rowid, or by their key's collation, and takes a rebuilt table for the same one.

**Tried** A developer (a model) sent a `delete` and an `insert` whenever the keys differ. For a table `WITHOUT ROWID`, that breaks the tested rule that a key comes once in a commit (`mirror_test.go`).
For a rebuilt table, by reading, the events' order would still lose rows in a copy by key.

**The fix** Rows whose keys aren't identical are deleted and inserted. A table with a key beside its rowids is walked twice, so that all its deletes come first.
A copy is then right by rowid, by the exact key, and by the key under its collation. The rule of `mirror_test.go` took two spellings for one key, against the manual.
It now allows a new spelling only after the old one's delete, and also checks in every table that no update changes a key, and that no insert meets its key.

**Cost** The changed pages of such a table are read twice. A row that a rebuild renumbers is deleted and inserted though its values are the same.
To pair rows by key would hide that, but an event has one `rowid`, so a copy by rowid would go wrong.

**Test** `TestARowWhoseKeyChangedIsDeletedAndThenInserted`.
