# A tenant that is kept open by reads alone never expires its history

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Expired files go an eighth of the retention later, without waking the tenant.
- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.

## How it showed

The retention is 10 s, and `--checkpoint-after` 2 s. A tenant stores 4 MB, drops the table and vacuums. It then gets one SELECT a second. 140 s later it is 8 KB, and the bucket still has all 4 MB. Seen in 2 of 2 runs. The control sends INSERTs, and the files go.

## Cause

`internal/worker/pages/checkpoint.go` returns early when there is no new txid, before `db.expired`. The janitor visits only cold tenants.

## A right result

An open tenant expires its history when that is due, whether or not it writes.

The expected failure [`read_only_open_tenant_never_expires.py`](../../openbugs/cases/read_only_open_tenant_never_expires.py) shows it.
