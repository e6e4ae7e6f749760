# The manual didn't say that a query wakes some cold tenants after an upgrade

Status: open
Area: sql
Severity: minor

**Found by** an independent tester (a model).

After `upgrade finish`, the first query across tenants woke each cold one that had an index on an expression.

**Cause** That is meant, since the index may be wrong until its writer has run a [mend](../dialects.md).

**Fix** The guide to queries says so. No code changed, so there is no test.

We first counted this as fixed. But only the manual changed, and the query still wakes those tenants, so it stays open.
