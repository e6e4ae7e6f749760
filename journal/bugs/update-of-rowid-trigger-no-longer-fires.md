# A trigger on `UPDATE OF rowid` didn't fire for a limited token

Status: fixed
Area: access
Severity: wrong

**Found by** an independent tester (a model), before the release.

**How it showed.** `UPDATE t SET rowid = 2` left no trail, though it did with a full token.

**Cause.** [An earlier fix](replace-gets-round-triggers-of-no-schema-token.md) gave such a change the name of the `INTEGER PRIMARY KEY`, so that triggers on that name would fire. Those on `rowid` then missed it.

**Fix.** Nothing is renamed. For a limited token, a trigger fires if SQLite would fire it, or if both it and the change name the rowid in any way. So a schema that has one trigger for each name fires them all for such a token.

**Test.** `TestATriggerOnAKeyFiresForALimitedTokenUnderEachOfItsNames`.
