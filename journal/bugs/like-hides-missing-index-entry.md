# A partial index with LIKE stays wrong if the other setting would explain it

Status: open
Area: sql
Severity: wrong

- Symptom: A query through a partial index misses a row after an upgrade or import
- Trigger: Its condition has `LIKE` and a function whose result has changed, and the row matches only by ignoring case
- Remedy: Run `REINDEX` on it

**Found** by a developer (a model), who tried what [an earlier fix](mend-leaves-doubtful-index-wrong.md) had left.

An index has `WHERE kind LIKE 'loan%' AND pow(amount, 1.5) <= 1000`. Release 0.3.0's [inexact `pow`](math-functions-are-inexact.md) left the row `('LOAN-2', 100)` out of it. After an upgrade or an import the row
meets the condition, and a query through the index still misses it. It takes a condition whose result has changed, on rows that `LIKE` matches only by ignoring case.
If that index's values have changed too, in all its rows, a [mend](../dialects.md) takes it for one of the other setting, and rebuilds it without those rows.

**Why it stays open** An application that had `case_sensitive_like` on leaves the same row out. We had 0.3.0 insert it under each setting, in two tenants, and their exports were equal, byte for byte.
So whatever a mend does to one, it does to the other:

| Way | What it does to the application that has the setting on |
|---|---|
| Rebuild with the setting off, as 0.4.0 did | [Its queries get rows that don't match, or it loses a unique index](mend-breaks-index-under-case-sensitive-like.md) |
| Set the index aside | That was built. [It stopped the table's writes, and the tenant's restore](backup-restore-refuses-like-index.md) |

**To avoid it,** run `REINDEX` on such an index, with your application's setting. `PRAGMA integrity_check` names it.

The case in `openbugs` imports that export.
