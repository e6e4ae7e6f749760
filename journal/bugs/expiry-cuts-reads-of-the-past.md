# Expiry cuts short an export, a fork or a restore of the past

Status: fixed
Area: tenants
Severity: refusal

An independent tester (a model) suspected it from the code, and a developer (a model) showed it with a test. A point that was within the retention when the call began
lost its files while they were being read, if that was slow or the retention was lowered. The call failed, and gave no wrong data.

## Cause

The past is opened as a database of its own, and a sweep spares only the snapshots of the tenant's present one.

## The fix

While the past is being read, its writer keeps all that was within the retention at the start, and doesn't go cold for being idle (`internal/worker/tenant/past.go`). So a slow export delays expiry.
If the tenant moves or is put to sleep meanwhile, the call may still fail.

`TestExpiryWaitsForAnExportOfThePast` shows it.
