# Rows from before the cluster's first migration held tenants

Status: open

**Found by** an independent tester (a model).

**The promise.** "Rows from before the cluster's first migration don't matter", and "the same rules apply to `libsql_migrations` in a file".

**How it showed.** Two cases, with no fault. 0.2.0 is right in both.

- Flyway has applied `V1.1__init` and `V1.2__memo`. Add only the new `V1.3__due`. Every such tenant is held as `unclear` and serves the old schema, while `add` exits 0. With V1, V2 and V3 it is right.
- Import an export that lists `V0__init` and `V1.3__due` into a cluster that has `V1.3__due` and `V9__paid`. It is held as `imported`, and its writes get 409.

Each tenant needs its own `release --has`.

**Cause.** [The new rules for tables](../levels.md). `precedes` compares only a version's first number, so 1.1 isn't before 1.3. For the list, `readEvidence` takes no row as early.
By the code, Drizzle's files with dates for names have no early rows either.

**What would be right.** Those tenants take the new migration.
