# A token with no right to the schema got a default past a `BEFORE` trigger

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** A trigger kept a posted entry's state from changing. `UPDATE OR REPLACE entries SET state = NULL` made it a draft again.

**Cause.** `REPLACE` puts a `NOT NULL` column's default in place of a `NULL`, but only after the `BEFORE` triggers, whose comparisons with `NULL` were never true.

**Fix.** For a limited token, that `NULL` fails if the table has a `BEFORE` trigger for that kind of write. That covers a column's own `ON CONFLICT REPLACE` too, so such a token must leave the column out to get its default. Putting the default in before the triggers would have made a statement mean different things to different tokens.

**Test.** `TestALimitedTokensNullGetsNoDefaultBehindABeforeTrigger`.
