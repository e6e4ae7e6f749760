# Prisma's push fails on a tenant that has had a fix

Status: fixed
Area: migrations
Severity: refusal

**Found** by an independent tester (a model), with Prisma 6.19. `prisma db push` wants to drop `libsql_fixes`, which is not in its schema, and asks for `--accept-data-loss`. With that it gets `SQLITE_AUTH`, on branches too.
The steps that it ran before stay applied. Drizzle's push and migrate leave the table alone. So does Prisma, once its configuration lists the table in `tables.external`.

**Cause.** The table's name was chosen for drizzle-kit and Atlas, and Prisma spares other names.

**Fix.** The table is now `_cf_PADDOCK_fixes`, which Prisma spares, and a drop only moves the keys to the other name. [The decision](../fix-keys.md) has the options, and the runs of the real tools.
`TestAFixsKeyOutlastsToolsThatDropUnknownTablesAndGoesWithADump` shows it.
