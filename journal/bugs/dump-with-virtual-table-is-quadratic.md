# After a dump's virtual table, each `CREATE` sorts the whole schema

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model), before any release had it. A dump with one FTS5 table and then 4,000 others got `SQL_TIMEOUT`.

**Cause.** SQLite doesn't see a dump's virtual table until the `COMMIT`. So `keepingDeclared` looked for a doubled name after every later `CREATE`, by grouping all of `sqlite_schema`.

**Fix.** The connection keeps the declared names, and looks only after a statement that could take one. `TestADumpsVirtualTableAddsNoWorkToLaterTables` checks which those are.
