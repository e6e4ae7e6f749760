# `backup restore` holds a template's tenant that had never run SQL

Status: fixed
Area: migrations
Severity: refusal

**Found** by two independent testers (models), in trials of [upgrades](../trials/operations.md#upgrades-from-010-and-020) and of [upgrades at size](../trials/operations.md#upgrades-with-large-tenants-buckets-and-backups).

**How it shows** The cluster has migrations, and the template lists none. The restored tenant is held as `imported`: it answers reads, and writes get 409 until `migrate release TENANT --has none`. The original would have taken every migration at its first request. The same happens to a tenant with tables that has been cold since before the first migration.

**Cause** `backup restore` is an import, which goes by the list of migrations in the file. `Reader.listed` writes that list only for a tenant that has taken some. So this file has tables and no list, like one whose migrations nobody knows.

**A wrong guess** We thought that it took a backup of 0.2.0, and the manual said so. The case was first written with one, and its control, with today's backup, was held too.

**Fix** The snapshot knows that the tenant had none, so `backup restore` says so: `?lacks=` names the first migration of the snapshot's cluster. If that is the first here too, the tenant starts as a template's does.
It is then held as `restored`, like any content that lacks a migration: it takes writes, and a plain `release` lets it go on. Content from a point before the first migration had the same fault, and the same fix.

| Option | Against |
|---|---|
| Send `--has none` | That overrules the file's tables, so a migration that another tool had left half done would run again. And in another cluster it would vouch for migrations that the tenant never faced |
| Write an empty list into the file | A list that the tenant's own SQL had emptied would look the same |

**Still held, rightly** If the snapshot's cluster had no migration yet, or another first one, nothing says whether the tables have this cluster's. A worker of 0.2.0 ignores `lacks`, and holds it as before.

**Test** `TestARestoredTenantThatHadNoMigrationYetIsNoUnknownImport` in `e2e`, which fails without the fix. It also checks that what was in doubt stays so.

The file [now says this itself](export-keeps-overruled-list.md), so `lacks` is gone, and a held tenant [takes no writes](stuck-tenant-takes-writes.md).
