# A dump that is sent a statement at a time, each on a stream of its own, never takes the migrations that it lacks

Status: fixed
Area: migrations
Severity: loss

**Found by** the developer (a model) who made [the shell refuse such a dump](dump-into-cluster-with-migrations.md).

**How it shows.** A new tenant takes every migration before its first SQL. Rows that are then loaded from an older schema's dump miss the migrations that change data.

**What is fixed.** The writer of a tenant that has taken a migration now knows a dump as the shell does, from any client: the opening of `sqlite3`'s or D1's, then `CREATE TABLE`, then a row as they spell it.
It refuses that row and loses the transaction, so a client that ignores errors loads no later one. That covers any dump on one stream, however it is cut into requests.
At first it took a transaction, which D1's dumps lack, and that was held to be the limit. But a baton ties requests together just as well, and now carries how much of a dump the stream has shown.
A script that is just like a dump is refused too, and the error says how to send it. `TestNoClientLoadsADumpIntoATenantThatHasTakenMigrations` shows it.

A dump whose statements each come with a close now stops at its opening. The `BEGIN` of `sqlite3`'s and Python's [fails anywhere](../closing-streams.md), and D1's first PRAGMA fails on a tenant that has taken a migration. The same test shows it.

**What is left is no bug, but [a limit](../../docs/internals/promises.md#where-safety-ends).** A loader may ignore those errors, or close its streams apart. The writer then gets `CREATE TABLE IF NOT EXISTS "Entry"(amount)`, and from some client later
`INSERT INTO "Entry" VALUES(5)`. An application that makes sure of its tables when it starts, and then books 5 cents, sends the very same bytes, and must be served. The same goes for a dump of rows alone, or one without its opening.
Refusing or holding would stop every such application, and converting the row would multiply its cents by 100.
