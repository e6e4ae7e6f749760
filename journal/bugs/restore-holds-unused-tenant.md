# `backup restore` holds a template's tenant that had never run SQL

Status: open

**Found** by two independent testers (models), in trials of [upgrades](../leads/upgrades.md) and of [upgrades at size](../leads/upgrades-at-size.md).

**How it shows** The cluster has migrations, and the template lists none. The restored tenant is held as `imported`: it answers reads, and writes get 409 until `migrate release TENANT --has none`. The original would have taken every migration at its first request. The same happens to a tenant with tables that has been cold since before the first migration.

**Cause** `backup restore` is an import, which goes by the list of migrations in the file. `Reader.listed` writes that list only for a tenant that has taken some. So this file has tables and no list, like one whose migrations nobody knows.

**A wrong guess** We thought that it took a backup of 0.2.0, and the manual said so. The case was first written with one, and its control, with today's backup, was held too.

**Not fixed** No fix was tried, for lack of time.

**Case** `openbugs/cases/restore_holds_unused_tenant.py`.
