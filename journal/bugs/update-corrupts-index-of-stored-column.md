# Updating another column corrupts a stored generated column's index

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model).

After an import or an upgrade, setting a note changed amounts by a cent, and left the old ones in their index.

**Cause** An `UPDATE` computes all stored columns again, but maintains only the indexes that depend on a column which it sets.

**Fix** The other stored columns keep their values. A [mend](../dialects.md) rebuilds the indexes that are wrong already.

**Test** `TestAnUpdateKeepsTheStoredColumnsThatItDoesNotConcern`.
