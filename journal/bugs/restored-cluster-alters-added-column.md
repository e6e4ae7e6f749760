# A restore altered the values of an added text column

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), before any release had it.

In a cluster that 0.4.0 had founded, `ADD discount TEXT DEFAULT 0.00` read `'0.0'` in all rows, also after the upgrade. After `restore-cluster`, the older rows read `'0.00'`, in every tenant that hadn't woken since `upgrade finish`.
An export or a `backup restore` of such a tenant changed too, either way, if it went to a cluster with another past.

**Cause** Where no index tells, a [mend](../dialects.md) goes by whether its cluster can have tenants from before 0.4.0. A restored cluster always could, and a copy was judged by the cluster that it came to.

**Fix** A restored cluster's record notes its origin's past, and its own backups pass that on. A tenant that leaves as a file gets a mark in its header, which says how its own cluster would read it.
[Some files can't be marked](earlier-import-keeps-altered-default.md).

**Cost** The export of a tenant that 0.4.0 wrote last reads its schema first. If such a column has an index, it checks that for up to 2 s.

**Tests** `TestARestoredClusterIsAsYoungAsItsOrigin` and `TestAnExportReadsItsDefaultsAsItsOwnClusterWould`. On real processes, all three kinds of copy read as their source did, in both directions.
