# Active Record without its table of metadata ran a migration again

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), before the release. 0.6.0 has it too.

**How it showed.** With `use_metadata_table: false`, both migrators succeeded, and five dollars were 50,000 cents.

**Cause.** The guard for frameworks took a lone `schema_migrations(version)` for dbmate's. The guard for tools left it alone, since no file was dbmate's.

**Fix.** The table is dbmate's only if a migration of the group has dbmate's mark, which is when the guard for tools holds. The cost falls on a group that has left dbmate and has none of its files: it must drop that table, or disclaim it.

**Test.** `TestOnlyAFrameworksOwnTableNeedsARecord` and `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
