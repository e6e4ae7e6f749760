# A writer with a full disk keeps its tenants, and fails their larger statements

Status: fixed
Area: overload
Severity: refusal

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A client that never retries sees no error on a one-request transaction, unless its own worker failed.
- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.

## How it showed

Another program fills the writer's disk. Its log has files ready, so it runs on. Through a healthy worker, each UPDATE of a 2 MB table gets 503 after 9 s: "write .../temp/scratch-...: no space left on device". Five of five fail, over 45 s. The tenant stays there, `/readyz` is 200, and the status says "All is well". 3 runs of 3. The control fills nothing.

## Cause

A journal over 1 MiB needs the disk (internal/worker/engine/sqlite/scratch.go). Its failure is only an `UNAVAILABLE`, so the request is resent to the same writer. `examine` (internal/worker/tenant/tenant.go) doesn't react, and nothing measures a worker's free disk.

## A right result

The worker hands its tenants over, as one without storage does, and the status names it.

## Of the same kind

Sorts, temporary tables, and pages that can't be spilled. The error shows the worker's paths to the tenant.

## The fix

A worker with under 128 MiB free is named in the status, and [drains while another worker has room](../full-disks.md#who-gives-up-tenants). The idea of doing as a worker without storage does was wrong: it would stop a cluster whose disks are all full.
`TestAWorkerWithAFullDiskGivesUpItsTenantsIfOthersHaveRoom` shows both.
