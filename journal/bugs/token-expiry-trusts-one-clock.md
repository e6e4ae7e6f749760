# One worker's wrong clock let expired tokens write, and gave new ones the wrong life

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model), with a clock that was a day off.

**Cause** Issuing and checking used the machine's own clock.

**Fix** Both use the time that the nodes agree on, as does a named token's `created`. A worker that hears no other machine still has only its own. A migration's `added` is still by the machine's clock, and nothing depends on it.

**Test** `TestTokensExpireByTheClustersTime`.
