# Active Record gets empty records for good, and its writes to them vanish

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). One query met a missing table. From then on, that connection's `find` gave a record with no attributes, whose `update!` succeeded and changed nothing.

**Cause.** The SQLite library asked for a statement's columns only in `sqlite3_column_count`, which can't fail, and so said 0. The driver remembered that, and later steps gave rows under no names.

**Fix.** A statement is [described as it is prepared](../library-failures.md#columns), and one whose description has failed never runs. That costs Ruby and Java nothing, since they always ask. `TestWithTenantBearsNestingThreadsForksAndAnyName` and `TestNamesRefusalsThreadsAndInterrupts` show it.
