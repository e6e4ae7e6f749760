# A restore refused a tenant whose index was written with both kinds of LIKE

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** A migration built an index with `LIKE`, and the application wrote with `case_sensitive_like` on. `backup restore` and an import of its export failed with `BAD_DATABASE`. Release 0.4.0 took them.

**Cause.** A [mend](../dialects.md) no longer rebuilds such an index, but the check of an import still needed the whole file to pass under one setting.

**Fix.** A file passes if its pages are sound, and only indexes that depend on the setting disagree with their tables. The copy has them as its source did.

**Tests.** `TestAnIndexThatWasWrittenWithBothKindsOfLikeStopsNoImport`.
