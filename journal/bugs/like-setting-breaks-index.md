# Two streams that differ in case_sensitive_like break an index

Status: fixed
Area: sql
Severity: wrong

**Found** by a reviewer (a model). No earlier release takes part.

A unique index had `WHERE kind LIKE 'loan%'`. A stream with the setting on inserted `'LOAN-1'`, which the index left out. Another stream then inserted the same key, and its query missed one of the two rows.

**Cause** As in SQLite, the index's `LIKE` went by the writing stream's setting.

**Fix** From level 4, [such a `LIKE` always ignores case](../stored-like.md), and a stream with the setting on is refused on that tenant.

An independent tester (a model) then broke an index in two more ways, which are refused too: on a temporary table, and with `1. LIKE`, whose point passed for that of a qualified column named `like`.

**Tests** `TestNoStreamKeepsATemporaryIndexByAnotherLike`, `TestOnlyALikeThatIsStoredRulesOutTheSetting`, `TestNoStreamKeepsAnIndexByAnotherLike`, `TestAnIndexWithLikeIsRepairedOnceMoreAtTheFourthLevel` and `TestDuplicatesThatTheSettingLetInAreKeptAndStopWrites`.
