# Through the SQLite library, `PRAGMA defer_foreign_keys` before `BEGIN` does nothing

Status: fixed
Area: clients
Severity: wrong

**Found** by a review of the manual (a model), which only warned of it. On a file it holds for the next transaction.

**Cause.** Outside a transaction, the server keeps that PRAGMA only for its request.

**Fix.** The library sends it again with the next statement. `TestATenantAnswersEachCallAsALocalFileDoes` shows it.
