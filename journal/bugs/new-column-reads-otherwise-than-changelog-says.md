# A tenant that keeps 0.4.0's defaults reads a new column's that way too

Status: open
Area: sql
Severity: minor

**Found by** an independent tester (a model).

In a cluster that 0.4.0 founded, a tenant has `TEXT DEFAULT 0.5` somewhere. After the upgrade, `ADD fee TEXT DEFAULT 2.50` reads `'2.5'` in its older rows, and `'2.50'` in other tenants'.

**Cause** A [dialect](../dialects.md) is the whole tenant's, and this one must go on reading its earlier defaults as 0.4.0 did.

**Why it stays open** It needs a mark for each column, which the header has no room for, or a rewrite of the user's `ALTER TABLE`. Neither has been tried. Put such a default in quotes.

**Test** `TestAYoungClustersTenantStillPrintsANewDefault` expects that reading.
