# An index on LIKE stayed wrong if a mend couldn't tell which setting it needs

Status: fixed
Area: sql
Severity: wrong

**Found** by the developer (a model) who narrowed the [mend](../dialects.md).

An index whose entries depend on `case_sensitive_like` disagreed with its table under both settings, so that lookups missed rows. If 0.4.0 had written the tenant last, it stayed as it was.

**Cause** The mend compared whole indexes. So it couldn't tell one that another SQLite had computed otherwise from one that the application had written under both settings.

**What failed** We tried setting every such index aside. But [plain use makes them](backup-restore-refuses-like-index.md), in SQLite too, and that stopped those tenants' writes and restores. Then we guessed by the last writer.

**Fix** The mend compares each entry. An index that has all of one setting's, and besides only some that neither gives, is rebuilt with that setting. One that no mix of the settings explains is set aside, since a database doesn't record its application's PRAGMAs. Any other is what an application makes by writing with both settings, in SQLite too. That one stays, whoever wrote last, though [a changed function can make the same](like-hides-missing-index-entry.md).
Our first draft took every spare entry for proof, but a partial index keeps that of a row which is deleted under the other setting.

Earlier fixes covered three other cases. A failing virtual column no longer hides a wrong order, nor an index whose own expression now fails. A mismatch that `LIKE` explains no longer hides other indexes.

**What that missed** A second developer (a model) found three more ways, and closed them.

- A partial index whose values had changed passed for a mix, or was [rebuilt with the wrong setting](mend-empties-partial-index-on-like.md).
- The copies that the proof needs were held to a transaction's default limit of 2 GiB, and past it the index stayed wrong. Now only the disk limits them, and if it can't spare the room the index is set aside, since it is wrong under both settings.
  An index of 1.1 GB stayed wrong before, and was set aside after. That run took two minutes, so the test has only the small disk.
- With the setting on, SQLite reads only a range of an index whose first column has the `LIKE`. That range could be empty and right, so the index passed for one of that setting. Now it is also compared if SQLite's check names it.

**Cost** Such an index is copied three times to temporary files.

**Tests** `TestAnIndexOnLikeIsSetAsideOnlyIfNoMixOfSettingsExplainsIt`, `TestAWrongIndexOnLikeIsSetAsideIfTheDiskHasNoRoomToLearnWhy`, `TestAPartialIndexOnLikeIsRebuiltWithTheSettingThatChoseItsRows`, `TestARowDeletedUnderTheOtherKindOfLikeLeavesItsIndexAndStopsNoWrite` and `TestNoOtherFaultHidesAWrongIndex`.
