# A tenant's large `libsql_migrations` takes its worker past `--memory`

Status: fixed
Area: migrations
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.

## How it showed

With `--memory 512MB`, a tenant's own SQL puts 600 names of 1 MB into that table, well within its limits. The operator adds a small migration. The worker's peak resident memory goes from 165 to 768 MB, and in a second run from 227 to 765 MB. 2 of 2 runs. The control has those rows in another table, and stays at 167 MB.

## Cause

internal/worker/tenant/migrate/list.go selects every name. internal/worker/engine/script.go copies all rows to the heap, with no limit and no claim on a pool.

## The fix

Every read of the list, or of another tool's table, goes through one query. That takes at most 50,000 rows, and 200 characters of each. The tester's script then peaked at 317 MB.

`TestOnlySoMuchOfAListIsRead` shows it.
