# A mend left an index out of order if it also used LIKE

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** After an upgrade from 0.3.0, lookups through a partial index on a `decimal` column missed 45 of 300 rows. No PRAGMA had been used.

**Cause.** The index disagreed with its table under both settings of `case_sensitive_like`, so the [mend](../dialects.md) blamed the application.

**Fix.** An index that has just the right entries with the setting off, in another order, is rebuilt. One that was written with it on [stayed wrong at first](mend-leaves-doubtful-index-wrong.md).

**Test.** `TestNoOtherFaultHidesAWrongIndex`.
