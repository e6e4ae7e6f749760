# An index on LIKE stays wrong if a mend can't tell which setting it needs

Status: open
Area: sql
Severity: wrong

**Found** by the developer (a model) who narrowed the [mend](../dialects.md).

An index whose entries depend on `case_sensitive_like` may disagree with its table under both settings, so that lookups miss rows. If 0.4.0 or a later release wrote the tenant last, or if it computes nothing but `LIKE`, the index stays as it is. The worker's log names it if it computes more than `LIKE`.

**What is fixed** Three other cases. A failing virtual column no longer hides a wrong order, nor an index whose own expression now fails, which is set aside. A mismatch that `LIKE` explains no longer hides other indexes. And if another SQLite wrote the tenant last, an index that needs the setting and computes more than `LIKE` is set aside, where it was rebuilt on a guess.

**Why the rest stays open** We tried setting every such index aside. But [plain use makes them](backup-restore-refuses-like-index.md), in SQLite too, and that stopped those tenants' writes and restores. A database doesn't record its application's PRAGMAs. Run `REINDEX` on a stream that has them.

**Tests** `TestNoOtherFaultHidesAWrongIndex` shows what is fixed, and `TestAnIndexThatWasWrittenWithBothKindsOfLikeStopsNoImport` what stays.
