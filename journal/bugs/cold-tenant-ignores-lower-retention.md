# A cold tenant keeps its history after the retention is lowered

Status: fixed
Area: tenants
Severity: leak

The manual admitted it, and a developer (a model) showed it with a test. It breaks the promise that content leaves storage after the retention.

**Cause.** A cold head's sweep time is planned under the retention of the day that it slept.

**Fix.** When the retention is lowered, the janitor goes over all heads, and brings forward the sweep times that are now too late (`internal/worker/tenant/history/plan.go`).
The head `.janitor` keeps the retention that the last such pass went by, so a new janitor neither forgets a pass nor repeats one.
A retention that is raised and lowered again between two of its rounds, 5 s apart, goes unnoticed, and tenants that slept in that time keep the longer one.

**Cost.** One listing of all tenants after the upgrade, and after each lowering, with a claim and a publish for each that has history.

**Test.** `TestALowerRetentionFreesAColdTenantsFilesWhoeverIsJanitor`.
