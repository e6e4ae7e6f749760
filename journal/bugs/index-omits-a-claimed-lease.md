# The list of open tenants could leave out a lease that a claim had found

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), by reading. The model shows it as `index/naive/S6-read-suffices`.

**How it showed** A tenant's cold head had reached one store, when a claim at the other two found its lease. The list of open tenants left it out. So `node remove` wouldn't have warned that it took that lease's last copy of a commit.

**Cause** Where the indexes differed, the reader settled the head only if no later lease was promised. Otherwise it believed a cold head that was merely read.

**Fix** It settles the head as a lone read does: it gives the rival its turn, and then claims the name itself. `TestAColdHeadBehindARivalsClaimIsSettledBeforeItCounts` shows it.
