# Leads on the count of migrations

From an independent tester (a model).

Seen once, with no control:

- A tenant of 0.2.0 whose list has a row that is none of the migrations is held as `unclear` at the first migration after the upgrade, though Paddock has run several on it.
  After a rollback, `release-all` refuses it too. The changelog speaks only of other tools' tables. It is of a kind with [early rows](../bugs/earlier-rows-hold-tenants.md).
- An import with `--has` of the last migration, whose list has `(perhaps more)`, is held at the next `add`. `Release` sets `cleared` only if a step is pending.

From the code, untried:

- `cleared` isn't part of a standing. A rollback of a step that an operator released over a tool's row brings the doubt back, so `release-all` would refuse.
- A fleet that starts again from 1 under golang-migrate's old number is held before each step up to that number.
- A tenant that skipped a later step has a gap in its export's list, so its import or its restore from a backup refuses writes.
- Not tried: `add` with a worker that is partitioned, `restore-cluster` from a backup of 0.2.0, and a drain during a long migration.
