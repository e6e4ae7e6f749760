# `paddock status` says "All is well" while a migration is stuck

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- `status --wait` fails while a worker is down or slow, a migration stuck or a backup overdue.
- A failure leaves that tenant unchanged and serving, and shows in the status. Others go on. `amend` spares earlier takers.

## How it showed

Two tenants have one writer. In one rollout `0002_ref` fails on `a`, and `0003_amount` on `b`. `migrate status` lists both, but `paddock status` names only one. The operator mends and retries that one. `status --wait` then exits 0 with "All is well", while the other tenant stays stuck on the old schema. The alert's gauge comes from the same list. 3 of 3 runs, with no fault. With different writers it names both.

## Cause

A worker remembers only its last failure (internal/worker/tenant/migration.go), and copies it to the plan once a second (migrate/stuck.go). An earlier failure in that second is overwritten, and is never noted again.

## A right result

The status and `paddock_migrations_stuck` name every migration on which some tenant is stuck.

## Of the same kind

By reading: a worker that stops or dies in that second, or while storage is down, forgets the failure. A tenant whose list can't be read (migration.go) is never noted.

The expected failure [`status_well_while_stuck.py`](../../openbugs/cases/status_well_while_stuck.py) shows it.
