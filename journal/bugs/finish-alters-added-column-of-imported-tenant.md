# Finishing an upgrade alters a column that 0.4.0 added to an imported tenant

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

After `ADD discount TEXT DEFAULT 0.00` in 0.4.0 all rows read `'0.0'`. After the upgrade the older ones read `'0.00'`.

**Cause** The mend heeded the cluster's past only for tenants with 17 digits, since an imported tenant's column might have come with its file.

**Fix** In a cluster that 0.4.0 founded and that was never restored into, every tenant keeps what it read, unless an index shows otherwise. So a column that did come with a file [stays as 0.4.0 read it](earlier-import-keeps-altered-default.md).

**Test** `TestAYoungClustersTenantKeepsItsDefaultsWhateverItsDigits`.
