# A limited token's NULL got a default past a BEFORE trigger, through a view

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), before the release. 0.6.0 has it too.

**How it showed.** A column had `NOT NULL ON CONFLICT REPLACE DEFAULT '2020'`, and a `BEFORE` trigger refused closed years. A NULL sent through a view's trigger was stored as 2020.

**Cause.** [The rule](replace-gets-round-triggers-of-no-schema-token.md) held only in the sender's own statement, and where its `OR REPLACE` reached.

**Fix.** It holds in all that the statement fires. A table's own `ON CONFLICT REPLACE` could likewise delete a row through a view without firing its `DELETE` triggers, which is now refused too. The cost falls on a schema whose triggers count on either, under a limited token.

**Test.** `TestALimitedTokensNullGetsNoDefaultBehindABeforeTrigger` and `TestNoPolicyOnConflictsTakesALimitedTokenAroundATrigger`.
