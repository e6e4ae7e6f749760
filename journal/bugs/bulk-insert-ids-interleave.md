# On a concurrent tenant, an ORM's bulk insert reported other rows' ids

Status: fixed
Area: transactions
Severity: loss

**Found** by an independent tester (a model). Sequelize and TypeORM work out the ids of a multi-row `INSERT` from `last_insert_rowid` and the count of rows. With four processes and 200 rows
an insert, about 1,900 of 80,000 ids were wrong, some of them another request's, so later writes landed on the wrong row.

**Cause** Rowids were reserved one at a time, so statements that ran side by side interleaved, and so did one in the write turn. Reading the code showed two more kinds of gap.
A row that `OR IGNORE` skipped used up a rowid, which in SQLite it doesn't. And if another transaction had named one of the reserved rowids, the commit gave that row a new one, unnoticed unless it was the last.

| Option | Outcome |
|---|---|
| Reserve a block | The count of an `INSERT ... SELECT` or a trigger isn't known beforehand. Blocks large enough for those would soon pass the 32-bit ids of some ORMs |
| Make a gap a conflict | No ORM runs a transaction again by itself, and two inserts are promised not to conflict |
| A lock for each table | Two statements whose triggers add rows to the same tables in opposite orders would deadlock |
| One lock for the tenant, from a statement's first new rowid to its end: **chosen** | The commit runs every statement again in the write turn, so they were never going to overlap entirely |

**Fix** That lock. After its first row in a table, a statement follows SQLite's own numbering. A statement that waits gives up its core, since the holder may need it, and fails after 5 s.
Gaps are part of what the commit compares with the first run, so a new one is a conflict. `TestAStatementsRowIDsAreConsecutive` shows all three kinds. Before the fix, 23 of its 40 statements had gaps.

With 32 clients on one tenant, a concurrent transaction of two inserts took 121, 115 and 74 µs in the engine before, and 101, 137 and 77 µs after. The runs alternated, on a busy machine, whose noise is larger than any difference.
