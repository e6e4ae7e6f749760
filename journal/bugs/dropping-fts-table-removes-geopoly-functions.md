# Dropping an FTS5 table breaks inserts into a table that calls `geopoly_area`

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model). Once a tenant had dropped its only virtual table, a column that `geopoly_area` generates failed with "unknown function".

**Cause.** Those functions come with the modules, which a connection got only for a schema with a virtual table.

**Fix.** A schema that names such a function gets them too. `TestAModulesFunctionsOutlastTheLastVirtualTable` shows it.
A tenant with neither still lacks them, as the manual now says, since the modules cost too much to give to every connection.
