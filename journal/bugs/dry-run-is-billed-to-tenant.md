# A dry run was billed to the tenants that it tried

Status: fixed
Area: migrations
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** Three trials of an `UPDATE` raised a tenant's `rows_written` from 100,000 to 400,000.

**Cause.** It ran as a migration does, and those are charged.

**Fix.** `Database.Try` charges nothing. Running it as an errand would have been free too, but with other guards and limits than a migration's.

**Tests.** `TestADryRunStartsEachFileAnewAndIsFree`.
