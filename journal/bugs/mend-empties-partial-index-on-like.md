# A mend emptied a partial index with LIKE, or left its values wrong

Status: fixed
Area: sql
Severity: wrong

**Found** by a developer (a model), who tried what [an earlier fix](mend-leaves-doubtful-index-wrong.md) had left. No release has it.

Release 0.3.0 had indexed `amount * pow(1.05, 12)` with `WHERE kind LIKE 'loan%'`, over the rows `'LOAN-1'` and `'LOAN-2'`. After an import of its export, a count of the loans gave 0. Release 0.4.0 gave 2.
The application had never used `case_sensitive_like`.

**Cause** Every value had [changed](math-functions-are-inexact.md), so neither setting gave any of the index's entries. With the setting on, no row is due. So the index had "all of that setting's entries, and only spare ones besides",
and the [mend](../dialects.md) rebuilt it that way. If only some values had changed, it passed for a mix of the settings, and stayed wrong.

**Fix** The mend first compares which rows a partial index has, without their computed values. If those are just the rows of one setting, it rebuilds with that one, which brings in no row and takes out none.

**Cost** Four more passes over the temporary copies of an index that is wrong.

**Test** `TestAPartialIndexOnLikeIsRebuiltWithTheSettingThatChoseItsRows`.
