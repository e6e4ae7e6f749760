# A migration that outgrows its writer's room starts again for ever, and its tenant stays down

Status: fixed
Area: migrations
Severity: outage

Found by an independent tester (a model). It breaks this promise of docs/tenants/migrations.md: when a migration fails on a tenant, that tenant
stays as it was, keeps serving, and is listed by `paddock migrate status` and `paddock status`.

## Steps

1. Start three workers with `--memory 256MiB --cache-disk 32MiB`.
2. Fill a tenant to 225 MB in 22 commits, with one row of 3 kB in each page. Put it to sleep.
3. Add the migration `UPDATE t SET v = v * 100`, which is well within `transaction_bytes`. The call answers `{"open_waiting": 0}`.
4. Read one row, again and again.

For the 150 s of the case every read gets 503, or about once a minute 429 "no room for more unsaved pages". The migration has
`failed: 0`, the status says "All is well", and no worker logs a warning. The same happened with 513 MB, `--memory 512MiB` and `--cache-disk 128MiB`.

In the control, with `--cache-disk 2GiB`, the first read gets the migrated row.

## Cause

`takeNext` (internal/worker/tenant/migration.go) records a failure only for a `*hrana.Error`. `pages.ErrFull` is none, so it counts as passing,
and `t.migrated` stays nil. The next request, or survey, starts the migration again. A tenant that is waking answers nothing until it is done.

[A transaction of that size](open-transaction-refuses-neighbours.md) only fails. If that gets a quicker refusal which is no SQL error, this loop only turns faster.

## A right result

The migration fails on that tenant with a message that names `--cache-disk`, and the tenant serves with its old schema.

## Fix

It has the cause of [the large transaction](open-transaction-refuses-neighbours.md), and that fix makes a change that can never fit an SQL error, `TRANSACTION_TOO_LARGE`. So the migration fails, with a message that names `--cache-disk`,
and the tenant serves. That left a gap: while the pages had lent their memory, a change within the limit could be refused as passing, again and again. The room now never falls below what the limit needs.

**Tests.** `TestAMigrationThatCanNeverFitFailsAndItsTenantServes`, `TestATransactionThatMayFitIsNotRefusedForMemoryThatIsLent`.
