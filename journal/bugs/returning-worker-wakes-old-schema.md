# A worker that has just regained storage wakes tenants with the old schema

Status: open

Developers (models) knew of it from [the design of migrations](../migrations.md). `migrate add` now waits 10 s for a silent worker, and fails if that still has an open tenant.
But a worker that was cut off throughout reads the plan up to 10 s after it reaches storage again, and a cold tenant that it opens meanwhile has the old schema until then.

The expected failure [`returning_worker_wakes_old_schema.py`](../../openbugs/cases/returning_worker_wakes_old_schema.py) shows it.
