# A neighbour's old file makes a tenant's feed delete rows that it still has

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model).

Two tenants had the same `WITHOUT ROWID` table with `PRIMARY KEY (day DESC)`. One came from a file whose schema format is below 4, and its feed was read first.
The other then deleted one of three rows. Its feed inserted the two that remained and deleted all three, so a copy ended up empty.

**Cause** SQLite ignores `DESC` in such a file. A worker remembered each table's layout for all tenants by the table's SQL alone, and so merged the other tenant's trees in the wrong order.

**Fix** The key of that cache also has all that a file's header adds to the SQL's meaning: its schema format and its digits. It costs nothing.

**Test** `TestAnOldFileLendsNobodyTheOrderOfItsKeys`.
