# The log of a rehearsal makes `tenant restore` skip the real tenants

Status: fixed
Area: tenants
Severity: wrong

An independent tester (a model) found it while testing [the restore of many tenants](../restore-on-demand.md#many-tenants-to-an-earlier-time).

**Shows** Try `tenant restore --tenants FILE --log LOG` on a copy of the cluster, and then run the same command on the real one. It says that all are restored, and has restored none.

**Cause** The log didn't say which cluster it was of. Tenants' ids wouldn't do, since a cluster that was restored from a backup has the same ones.

**Fix** `/v1/time`, which the command asks anyway, gives a hash of the cluster's id, and the log keeps it. The command also says how many tenants it found in the log.
`TestManyTenantsAreRestoredOnceHoweverOftenTheCommandIsRun` shows it.
