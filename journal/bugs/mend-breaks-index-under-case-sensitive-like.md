# A mend drops or corrupts indexes that were made with case_sensitive_like

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

After an upgrade, a sum through a partial index with `NOT LIKE` gave 5 for 12, and a partial unique index was dropped.

**Cause** The mend checked and rebuilt with the PRAGMA off.

**Fix** An index that may depend on `LIKE` is wrong only if both settings show the same mismatch. The check of an imported file accepts either setting too. A table that fails is read twice.

**Test** `TestARepairLeavesIndexesThatCaseSensitiveLikeExplains`.
