# A tenant with no migration yet can skip one by listing it

Status: open

The developer (a model) who fixed [the same for tenants that have one](own-row-skips-migration.md) noted what was left. Until a tenant has a first count, its `libsql_migrations`
is the only evidence, and a row that its own SQL put there can't be told from a loaded dump's. See [the count of migrations](../levels.md).

The expected failure [`early_list_row_skips_migration.py`](../../openbugs/cases/early_list_row_skips_migration.py) shows it.
