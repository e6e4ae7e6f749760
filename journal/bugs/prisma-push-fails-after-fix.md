# Prisma's push fails on a tenant that has had a fix

Status: open
Area: migrations
Severity: refusal

**Found** by an independent tester (a model), with Prisma 6.19. `prisma db push` wants to drop `libsql_fixes`, which is not in its schema, and asks for `--accept-data-loss`. With that it gets `SQLITE_AUTH`, on branches too.
The steps that it ran before stay applied. Drizzle's push and migrate leave the table alone. So does Prisma, once its configuration lists the table in `tables.external`.

**Why it stays open.** Allowing the drop would let a fix apply twice. That goes for a branch too, whose export may become a tenant. To report a drop and not carry it out would mislead other callers.
