# Before `upgrade finish`, an accepted loss left a tenant's revoked token working

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in a check of [the endings of tokens](../endings.md).

**How it showed.** At level 2, the tokens were revoked through one worker, and an old copy was accepted through another.

**Cause.** Nodes asked each other only from level 3, as is usual for a new kind of call.

**Fix.** They ask at any level. Release 0.4.0 rejects a call of a kind that it doesn't know, and keeps the connection.

**Test.** `TestNodesTradeEndingsBeforeTheUpgradeIsFinished`.
