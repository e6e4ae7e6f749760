# A view or a temporary trigger could swallow the keys of fixes

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model), before any release had it. A tenant's own token made a view named `libsql_fixes`, with a temporary trigger that takes inserts, and dropped `_cf_PADDOCK_fixes`.
The keys [moved](../fix-keys.md) into the view, and were gone. The same fix then multiplied the amounts by 100 a second time. A contentless FTS5 table of that name, declared as a dump declares one, also lost them.

**Cause.** The move trusts whatever has the other name. The guard didn't look at views, at temporary triggers, or at the virtual tables of dumps, which are carried out apart from other statements.

**Fix.** It now judges all three. `TestKeysComeOnlyWithAllOfATenantsContent` and `TestOnlyADumpOrAFixChangesTheKeysOfFixes` show it. An index with the other name only makes the drop fail.
