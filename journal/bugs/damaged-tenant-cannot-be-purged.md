# A tenant that can't be opened can be neither deleted nor purged

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.
- A delete ends tokens and frees the name at once. A later namesake gets nothing of it.

## How it showed

The bucket loses the file of a cold tenant's latest checkpoint. Purge, delete and purge again each get 503: "no writer could take the request in time: open acme: ... no such file in storage". Its other 12 MB stay in the bucket, and creating the name gets 409. So it can't be erased, or restored from a backup under its own name. Seen in 3 of 3 runs. In the control nothing is lost, and the purge works.

## Cause

Every operation goes through `wake`, which opens the tenant's data (internal/worker/tenant/serve.go). A purge needs only the lease (tenant/admin.go).

## A right result

A purge works without reading the tenant's files, and frees the name.

## Of the same kind

From the code: revoking such a tenant's tokens takes the same path.

The expected failure [`damaged_tenant_cannot_be_purged.py`](../../openbugs/cases/damaged_tenant_cannot_be_purged.py) shows it.
