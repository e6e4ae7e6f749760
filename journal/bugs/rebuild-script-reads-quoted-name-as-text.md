# A script that opens as a dump does reads wrong quoted names as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A migration or a request began with `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;`, as rebuilds usually do.
It created a trigger with `SET paid = "piad" + new.amount`, and the next payment of 5 turned 700 into 5.

**Cause.** A dump's definitions may have strings in double quotes, and those two statements alone made a script pass for a dump.

**Fix.** The exemption needs a dump that has made every table of its tenant, covers only `CREATE`, and never holds in a new migration. `TestAScriptThatOnlyOpensAsADumpDoesReadsNoNameAsText` shows it.
So a dump with such strings is now refused by a tenant that has other tables. [Migrations that 0.4.0 stored keep the exemption](stored-dump-migration-fails-after-upgrade.md).

**Two gaps** in that fix were found by another tester (a model), by reading. A view with strings that preceded its table was loaded, and left broken: now the statement that brings the table fails (`TestADumpOverOtherTablesLoadsUnlessItHasStrings`).
A stream outside a transaction kept the exemption while others made tables: now it ends with the request (`TestADumpOutsideATransactionLosesItsStringsToOthersTables`).

**What can't be told apart.** A request to a tenant with no tables, which opens as a dump and has only a dump's statements, is byte for byte the dump of some database. It is loaded as SQLite would load it.
