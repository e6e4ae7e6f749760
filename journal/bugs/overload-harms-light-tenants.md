# Overload harms light tenants

Status: open
Area: overload
Severity: outage

Developers (models) measured it with `paddock bench overload`: up to 5% of light tenants' requests were refused while others overloaded their worker, and more on saturated links.
At the limit of connections idle ones are closed, and 2,175 requests got no answer. [The entry on overload](../overload.md) has what was tried.

## Fixed

| Cause | Fix | Test |
|---|---|---|
| A worker shed a light tenant's request after 150 ms like any other, to warn its client | It may wait for 5 s, unless over 256 such are waiting | `TestALightTenantIsNotShedToWarnItsClient` |
| In the Go client and the proxy, it waited behind a window that heavy tenants had closed to one place, or fell off a line that was shortened | Light tenants have 16 places while heavy ones wait, and stay in the line | `TestLightTenantsPassAGateThatHeavyOnesHaveClosed` |
| It shared a heavy tenant's counter | A tenant has two counters, and the lower speaks | |

At first a request counted as light by what its tenant had sent before it. A flood's first requests then filled the worker's queue for 5 s.

With links of 1 Mbit/s at ten times their capacity, none of about 100 was refused in each of ten runs. With two cores full, 0 of 500 were, against 22 before, in one run each.

## Left

- If a worker dies or pauses in an overload of the links, 10 to 25 of 700 are still refused. Those that were traced, at 1 Mbit/s, had waited 5 s in the line of a client that they shared with the heavy tenants.
  With stock clients and no fault, 1 of 700 was refused.
- Idle connections are still closed at the limit. Keeping them would shut new clients out.

The expected failure [`overload_harms_light_tenants.py`](../../openbugs/cases/overload_harms_light_tenants.py) shows the first.
