# A plan may move two stores of a group, if it is to hosts that they once had

Status: fixed
Area: operations
Severity: outage

Found by an independent tester (a model), reading the guard.

**Promise** "A plan that would move two stores of a group ... is refused" ([deploying](../../docs/operating/deploy.md#from-a-list-of-hosts)).

**Steps** Plan the hosts 1, 2, 3. Replace two in turn, into the same directory: 4, 2, 3 and then 4, 5, 3. Plan from the first list again. It exits 0, and gives `store-0` and `store-1` to hosts 1 and 2.
So does 1, 2, 6, which moves all three. Every time. Only the plan was run: on those hosts the stores would be empty or stale.

**Control** With 4, 5, 3 as the first plan, 1, 2, 3 is refused.

**Cause** A replaced host's directory stays in the plan, and `checkReplan` takes any host whose `host.json` names a store for that store's present one. The manifest doesn't say where stores are.

Likewise, `--workers 4` is forgotten if the only host that used it is replaced, and a plan with no workers forgets `--storage` and the workers' flags.

**Fix** Each plan writes `plan.json`, with its hosts and what it was given, and the next goes by that. In a directory of an earlier release, a host counts as replaced if its workers
aren't in the manifest. There a replaced host without workers still passes for present, until the first new plan.

**Test** `TestPlanningAgainGoesByTheLatestPlan` in `e2e`.
