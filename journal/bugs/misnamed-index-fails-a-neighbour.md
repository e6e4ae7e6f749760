# An imported file with a misnamed index made a neighbour's query fail

Status: fixed
Area: imports
Severity: refusal

**Found by** its author (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** One file's `sqlite_schema` listed a table's automatic index under another table. After a query on it, the same query failed for a tenant with a sound file.

**Cause.** SQLite checks a row's names against its SQL, but an automatic index has none. So the row changed a table that it didn't name, and the two schemas seemed to say the same about that table.
The neighbour's cursor then found no object with that definition, and stopped before it read a page.

**Fix.** A schema isn't shared if a row misnames its automatic index, has a NUL in a name, or says `CREATE TEMP` (cfdcdc2e).

**Test.** `TestARowThatMisnamesItsObjectStaysWithItsDatabase`.
