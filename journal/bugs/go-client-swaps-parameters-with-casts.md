# The Go client gave `$2::bigint` the first argument

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), with `UPDATE accounts SET cents = $2::bigint WHERE id = $1::bigint`, which changed the wrong row.

**Cause** SQLite reads the cast as a part of the name. The check for misnumbered parameters took that for a name with no number.

**Fix** It reads the number before any `::` or `(`. The guard for `@tursodatabase/serverless` shares that code.

**Test** `TestMisnumbered`.
