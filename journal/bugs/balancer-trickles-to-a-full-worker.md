# The balancer gives a worker a tenant a round for many minutes, while an emptier one waits

Status: fixed
Area: cluster
Severity: minor

A developer (a model) found it by running `TestAnyFleetSettlesNearItsFairShares` with many seeds: 4 fleets of 30,000 still moved tenants after 200 rounds. It was not seen on real processes, and no request fails.

**Cause** A worker with few tenants counted as starved, even if a hot one gave it more than its share of commits. A starved worker takes orders however small, and this one had room for the commits of one tenant.
Idle tenants came, so that never changed. A giver gets one order a round, so a worker with real room got none. The first guess, that tenants went back and forth, was wrong.

**Fix** A worker that is 12 commits a second past its share isn't starved, so it takes only orders of eight tenants or more. It may therefore stay with few tenants.
`TestAWorkerWithFewTenantsButItsShareOfCommitsHoldsUpNoOther` shows it, and 100,000 fleets settled.
