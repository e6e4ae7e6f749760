# A partial index with LIKE stays wrong if the other setting would explain it

Status: fixed
Area: sql
Severity: wrong

**Found** by a developer (a model), who tried what [an earlier fix](mend-leaves-doubtful-index-wrong.md) had left.

An index has `WHERE kind LIKE 'loan%' AND pow(amount, 1.5) <= 1000`. Release 0.3.0's [inexact `pow`](math-functions-are-inexact.md) left the row `('LOAN-2', 100)` out of it. After an upgrade or an import the row
meets the condition, and a query through the index still misses it. It takes a condition whose result has changed, on rows that `LIKE` matches only by ignoring case.
If that index's values have changed too, in all its rows, a [mend](../dialects.md) takes it for one of the other setting, and rebuilds it without those rows.

**Why no repair could tell** An application that had `case_sensitive_like` on leaves the same row out. We had 0.3.0 insert it under each setting, in two tenants, and their exports were equal, byte for byte.
Rebuilding with the setting off [harmed that application](mend-breaks-index-under-case-sensitive-like.md), and setting the index aside [stopped its writes](backup-restore-refuses-like-index.md).

**Fix** From level 4 there is one truth: [`LIKE` in an index always ignores case](../stored-like.md). Each tenant with such an index is repaired once more, by that rule.

**Of the same kind** Of 80 generated indexes with `LIKE` from 0.3.0, one with `pow` in its key had kept a stale value, and 17 were wrong under `case_sensitive_like` once 0.4.0 had written them.

**Tests** `TestAnImportRepairsAnIndexThatAnotherLikeWouldExplain` imports that export. `TestNoSettingOfLikeHidesAWrongEntry` has a changed function in the condition and in the key, under each setting.
