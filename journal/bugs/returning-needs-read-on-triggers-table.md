# `OR REPLACE` with `RETURNING` needed `read` on a table that only a trigger writes

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The statement got `SQLITE_AUTH`, which named the trigger's table. Nothing of that table could have been returned.

**Cause.** `RETURNING` added `read` to every write that the statement needed a right for. `OR REPLACE` was passed on to triggers, so their tables were among those.

**Fix.** It went with [another fix](replace-gets-round-triggers-of-no-schema-token.md). A limited token's `OR REPLACE` is no longer passed on to triggers, so the statement needs no right on their tables.

The tester's script still fails, with `SQLITE_CONSTRAINT`. Its trigger inserts a second row with the same unique key, and counted on the statement's `OR REPLACE` to delete the first. That is what the other fix forbids.

**Test.** `TestAStatementNeedsJustItsRights` has such a statement, which must run with no right on the trigger's table.
