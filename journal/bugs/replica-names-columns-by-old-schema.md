# After a change of schema, a libSQL replica's first SELECT * has the old names

Status: client
Area: clients
Severity: wrong

- Symptom: A libSQL replica's `SELECT *` gives values under other columns' names
- Trigger: It is the first query after a sync that changed the table's columns
- Remedy: Name the columns, or run `SELECT 1 FROM sqlite_schema` after each sync

An independent tester (a model) found it. A replica of `@libsql/client` had read `invoice(id, note, net, tax)`, and a sync brought the drop of `note`. The next `SELECT *` gave the net as `note`, and the tax as `net`. The query after that was right.

**Cause,** as inferred from that: the client takes the names when it prepares, from the schema that its connection has cached. SQLite notices the change only at the first step.

**Why it is open** The replica's pages are right, and the query sends no request. The server could only refuse each sync that changes a table's columns, which would end every replica at each migration.

**To avoid it,** name the columns, or run `SELECT 1 FROM sqlite_schema` after each sync.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
