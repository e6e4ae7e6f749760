# A token with no right to the schema got around triggers by its policy on conflicts

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** Triggers refused every `UPDATE` and `DELETE` of a posted entry, but `REPLACE` turned its 100 into 5. Likewise `OR IGNORE` and `OR FAIL` kept a row whose trigger had broken a `CHECK`, and `OR REPLACE` reset a trigger's `NOT NULL` balance to its default.

**Cause.** SQLite fires no `DELETE` trigger for a replaced row, and a statement's policy overrides those of its triggers' writes.

**Fix.** A limited token's statements are compiled apart, in `core/conflicts.go`. Their `IGNORE` and `FAIL` aren't passed to triggers, their `REPLACE` stores no default there, and each instruction that would delete a row behind a `DELETE` trigger's back becomes a refusal. That covers a table's own `ON CONFLICT REPLACE` too. A statement that both kinds of token send is prepared once for each.

Looking for other ways found one more. `SET rowid = 2` changed an `INTEGER PRIMARY KEY` without firing its `UPDATE OF` trigger. For such a token, [all of a rowid's names count as one](update-of-rowid-trigger-no-longer-fires.md).

Two simpler ways were rejected. Refusing at compile time would have failed every `INSERT OR IGNORE` on a table with a trail, as Django sends it, and every `REPLACE` that replaces nothing. Firing the triggers would silently count a row twice in a schema that already makes up for `REPLACE`.

**Test.** `TestNoPolicyOnConflictsTakesALimitedTokenAroundATrigger`, `TestALimitedTokenCannotChangeAKeyByAnotherName` and `TestALimitedTokensUpsertsWork`.
