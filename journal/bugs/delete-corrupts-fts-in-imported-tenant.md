# In a tenant with 15 digits, deleting a row with a float corrupts its FTS5 index

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model).

A search for a deleted total got `SQLITE_CORRUPT`, and later another row.

**Cause** FTS5 deletes by a copy of the value, which had no connection and so 17 digits.

**Fix** The copy keeps its connection. A [mend](../dialects.md) rebuilds the indexes that are wrong already, if they have content of their own.

**Test** `TestAFloatLeavesASearchIndexAsItEnteredIt`.
