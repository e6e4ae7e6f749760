# A feed deleted rows that still existed, if a key had `COLLATE uint` or `decimal`

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A `WITHOUT ROWID` table had the invoices 8 to 11, and 9 was deleted. The feed inserted 10 and 11, and then deleted 9, 10 and 11.

**Cause.** The differ merges the old and the new tree in the order of their key, and took any collation but `NOCASE` and `RTRIM` for `BINARY`.

**Fix.** For any other collation it needs no order. It first collects the keys of the new tree's changed pages, and of two rows that differ, the old one comes first only if its key has gone.
That takes a second reading, and 80 bytes for each of those rows, which it claims. Writing the collations again in Go would have been cheaper, but `decimal` has already changed once with SQLite.

**Test.** `TestOnlyTheRowsThatChangedShowUnderEveryCollation`.
