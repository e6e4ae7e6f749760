# After an old copy of storage, a tenant skipped one migration and ran another twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** The plan went back to before `2_cents`, which an open tenant kept. The tenant then counted as having `3_due`, and ran `2_cents` again when that was added after it.

**Cause.** A tenant's count is an index into the plan, which was taken never to shrink.

**Fix.** From level 3 a standing has a trail: the sum of the hashes of its steps' names. A tenant whose trail doesn't fit the plan is held as `astray`, and `add` fails while one has more steps than the plan. Once the plan has all the names again, in any order, the tenant is counted anew from its list, if the trail confirms that. Going by the list alone was weighed and dropped, since SQL can change it. A trail costs five bytes for each entry of a timeline. A tenant gets its first with its next migration, or when a writer finds it beyond the plan, so one that has had neither is covered only by the runbook's new step.

**Tests.** `TestAPlanThatHasGoneBackMakesNoStepRunTwiceOrNever`.
