# An application can store the key of a fix that it never had

Status: fixed
Area: tenants
Severity: wrong

**Found** by the guard's author, and shown by an independent tester (both models). Until a tenant's first fix, its own token may create `libsql_fixes` and fill it in the same transaction.
With a fix's key and digest there, the fix reports that the tenant had it already, and changes nothing. With another digest it fails there with `KEY_REUSED`. No other tenant is affected.

**Cause.** Any transaction that created the table passed for a dump. So did a migration that was made from a fixed tenant's dump, which would have given its keys to every tenant. Renaming another table, or making a virtual one, wasn't checked at all.

**Fix.** Without the admin token, only a transaction that has made all of the tenant's tables may bring keys. `TestKeysComeOnlyWithAllOfATenantsContent` shows it.

**What is no bug.** A dump that is loaded into a tenant with no tables still brings its keys, and the fix passes over that tenant. Its rows have had the fix, and would be changed twice otherwise.
`TestAFixsKeyOutlastsToolsThatDropUnknownTablesAndGoesWithADump` shows both sides, and [the decision](../fix-keys.md) says why.
