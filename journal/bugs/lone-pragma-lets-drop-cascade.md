# An ORM's table rebuild deleted the rows of child tables

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). `prisma db push` added a column to `Account`, said that all was in sync, and `Entry` was empty. Kysely's migrator did the same. 0.2.0 had it.

**Cause** Both close the stream after each statement. So `PRAGMA foreign_keys=OFF` ended at once, and `DROP TABLE` cascaded.

**Fix** One function, `alter.JudgeDrop`, now decides for requests and [migrations](rebuild-deletes-children.md). Where keys are expected to be off, a table that others refer to is dropped with them off. Elsewhere a drop that would delete or change another table's rows is refused. A request expects them off if a stream that may write has ended with that PRAGMA in the last 5 minutes, and none since with `ON`. Only the writer's memory has that, so a failover in between makes the drop fail. Rejected:

- Always dropping with keys off. No request marks a rebuild's end, at which a migration checks for orphans. A mistaken drop that SQLite refuses would succeed.
- Always refusing. `prisma db push` could then change no table that has children.
- Knowing a rebuild by a copy of the table. Names and columns differ by tool, and Prisma also drops whole models, in any order, after that PRAGMA.
- Letting the PRAGMA hold for every statement. Other clients' writes would go unchecked.

**Cost** A program that counted on a drop's cascade must delete the rows first. During those 5 minutes any client's drop goes unchecked, and may leave orphans. Inside a transaction, filling the table again may then [hide another deferred violation](rebuild-cancels-deferred-violation.md). Each drop reads the list of foreign keys, and may scan the tables that refer to it.

Since then [a note in the log](../closing-streams.md) has replaced the five minutes.

**Test** `drop_test.go` in `internal/worker/engine`.
