# A wrong quoted name in a trigger's upsert is read as text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A trigger had `ON CONFLICT DO UPDATE SET cents = "amount" + new.cents`, with no such column, and the unique index came after it. Sales of 100, 20 and 3 added up to 3.

**Cause.** A trigger's statement counted as checked once `EXPLAIN` had compiled it. SQLite looks up no name in a `DO UPDATE` that no key could set off.

**Fix.** Each `DO UPDATE` is also compiled as an `UPDATE` of its own. `TestATriggersUpsertReadsNoNameAsTextBeforeItsTableHasAKey` shows it.
SQLite passes over other words too, as in a common table expression that nothing uses. That depends on the text alone, so no later change of the schema brings them into use.
