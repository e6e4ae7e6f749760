# A cluster with many migrations can't be restored

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** With over about 1.5 MB of migrations in all groups together, backups succeed, but `backup restore-cluster` fails with `TOO_LARGE`. The limit on migrations is 2.5 MiB.

**Cause** The command sends the whole cluster record, with the migrations in base64, and the call had the usual limit of 2 MiB.

**Fix** That call takes 16 MiB. `TestAClusterWithAsManyMigrationsAsItMayHaveIsRestored` shows it.
