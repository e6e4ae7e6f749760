# An index on LIKE stayed wrong if a mend couldn't tell which setting it needs

Status: fixed
Area: sql
Severity: wrong

**Found** by the developer (a model) who narrowed the [mend](../dialects.md).

An index whose entries depend on `case_sensitive_like` disagreed with its table under both settings, so that lookups missed rows. If 0.4.0 had written the tenant last, it stayed as it was.

**Cause** The mend compared whole indexes. So it couldn't tell one that another SQLite had computed otherwise from one that the application had written under both settings.

**What failed** We tried setting every such index aside. But [plain use makes them](backup-restore-refuses-like-index.md), in SQLite too, and that stopped those tenants' writes and restores. Then we guessed by the last writer.

**Fix** The mend compares each entry. An index that has all of one setting's, and besides only some that neither gives, is rebuilt with that setting. One that no mix of the settings explains is set aside, since a database doesn't record its application's PRAGMAs. Any other has live entries of both settings, so the application has made it wrong, as it would in SQLite. That one stays, whoever wrote last.
Our first draft took every spare entry for proof, but a partial index keeps that of a row which is deleted under the other setting.

Earlier fixes covered three other cases. A failing virtual column no longer hides a wrong order, nor an index whose own expression now fails. A mismatch that `LIKE` explains no longer hides other indexes.

**Cost** Such an index is copied three times to temporary files. If those pass a transaction's default limit, there is no proof, and the index stays.

**Tests** `TestAnIndexOnLikeIsSetAsideOnlyIfNoMixOfSettingsExplainsIt`, `TestARowDeletedUnderTheOtherKindOfLikeLeavesItsIndexAndStopsNoWrite` and `TestNoOtherFaultHidesAWrongIndex`.
