# `OR REPLACE` with `RETURNING` needed `read` on a table that only a trigger writes

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The statement got `SQLITE_AUTH`, which named the trigger's table. Nothing of that table could have been returned.

**Cause.** `RETURNING` added `read` to every write that the statement needed a right for. `OR REPLACE` was passed on to triggers, so their tables were among those.

**Fix.** The rows that a `REPLACE` deletes need no `read`, since none is returned.

For a while [another fix](replace-gets-round-triggers-of-no-schema-token.md) hid the bug, by passing no policy on to a limited token's triggers. That broke schemas whose triggers count on the statement's `OR REPLACE`, as the tester's did, and gained nothing: such a `REPLACE` needs `delete` on their tables, and still fails where it would skip a `DELETE` trigger. So it reaches them again. It then counts as the sender's even where the trigger says `REPLACE` itself.

**Test.** `TestAStatementNeedsJustItsRights` has such a statement, which must run with only `delete` on the trigger's table.
