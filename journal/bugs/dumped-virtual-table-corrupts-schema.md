# A dump's `INSERT` into `sqlite_schema` can commit a malformed schema

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model). An edited dump declared a virtual table as `main.ft`, or its request went on to create `ft` again. From then on, changes of the schema got `SQLITE_CORRUPT`.

**Cause.** The text was stored as it came, though SQLite can't read it back with a schema's name. And the connection didn't reload the schema, so it took the name for free.

**Fix.** The text must have the form that SQLite stores. Until the connection sees the table, each `CREATE` and `ALTER` is undone if two rows of `sqlite_schema` then have one name.
A `COMMIT` reloads the schema, so a statement behind a whole dump finds the table. `TestADumpsVirtualTableLeavesTheSchemaReadable` shows it.

**Rejected.** The schema can't be reloaded at once. The dump goes on to create and fill the tables that hold the index, which SQLite's defensive mode refuses once it knows whose they are.
