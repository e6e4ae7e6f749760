# A file that 0.4.0 imported may keep 0.4.0's reading of an added column

Status: damage
Area: sql
Severity: wrong

- Symptom: Older rows read `'1.1'` where the imported file had `'1.10'`
- Trigger: 0.4.0 founded the cluster, and imported a file with an added text column whose default is a decimal with no quotes. Or that file was exported from another cluster before `upgrade finish`
- Remedy: Compare with the file, and update those rows. [The advisory](../../docs/advisories.md#altered-default) finds the tenants

**Found** by the developer (a model) who narrowed the [mend](../dialects.md).

A file's older rows read `'1.10'` after `ADD COLUMN ... TEXT DEFAULT 1.10`, and [`'1.1'` once 0.4.0 had imported it](import-alters-added-column.md). In a cluster that 0.4.0 founded and that was never restored into, they still do, unless the column has an index.

**Why it can't be repaired** Nothing shows whether the file had the column or [0.4.0 added it](finish-alters-added-column-of-imported-tenant.md). We had 0.4.0 do both, and commit one more row to each. The two exports were equal, byte for byte, so no rule that goes by the content can be right for both. A tenant's history could tell, but only until the import leaves the retention. Compare with the file, and update those rows.

**Test** `TestAYoungClustersTenantKeepsItsDefaultsWhateverItsDigits` shows that reading. The case in `openbugs` imports an export that 0.4.0 made.

**Of the same kind** A file that 0.4.0 exported says nothing of its cluster's past, so it is judged by that of the cluster which imports it, and may read either way. So is one of this release's that [gets no mark](restored-cluster-alters-added-column.md):
before `upgrade finish`, that of a tenant with 15 digits, since 0.4.0 would take any such mark for 17.

By reading, so is a cluster that is restored from 0.4.0's backup of a cluster that had itself been restored. That backup doesn't say so, and passes for one of a cluster that 0.4.0 founded. Doubting every backup of 0.4.0 would alter the tenants of all the others.
