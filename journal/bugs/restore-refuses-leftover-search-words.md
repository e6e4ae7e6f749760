# A restore refused a tenant whose FTS5 index 0.4.0 had damaged

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** An export with [leftover words](delete-corrupts-fts-in-imported-tenant.md) could not be imported: "fts5: checksum mismatch". `backup restore` takes the same path.

**Cause.** An import checks for damage before its [mend](../dialects.md), which would have rebuilt that index.

**Fix.** That first check passes over this finding in a file that has 15 digits, and the stamp of 0.4.0 or of an unfinished mend. The check after the mend is as strict as before.

**Test.** `TestACopyOfATenantWithLeftoverWordsIsRepairedAsItIsImported`.
