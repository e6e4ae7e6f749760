# A tenant that keeps 0.4.0's defaults read a new column's that way too

Status: fixed
Area: sql
Severity: minor

**Found by** an independent tester (a model).

In a cluster that 0.4.0 founded, a tenant has `TEXT DEFAULT 0.5` somewhere. After the upgrade, `ADD fee TEXT DEFAULT 2.50` read `'2.5'` in its older rows, and `'2.50'` in other tenants'.

**Cause** A [dialect](../dialects.md) is the whole tenant's, and this one must go on reading its earlier defaults as 0.4.0 did.

**Fix** In such a tenant, `ALTER TABLE` stores the comment `/* as spelled */` before a default that could read otherwise, and that column is exempt. The comment goes along through renames, forks and exports, and `PRAGMA table_info` doesn't show it. Quotes around the default would have changed what new rows store.

**Cost** The table's SQL differs from other tenants' by that comment.

**Tests** `TestATenantThatPrintsItsOldDefaultsSpellsItsNewOnes` and `TestANewDefaultIsSpelledWhereTheOldOnesArePrinted`.
