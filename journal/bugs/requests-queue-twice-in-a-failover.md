# Requests queue again and again in a failover

Status: fixed
Area: overload
Severity: minor

A developer (a model) saw it in `paddock bench stampede`. After a kill, a few requests of a hot tenant waited 2.1 s, though the tenant had been served again after 0.15 s. A few quiet ones waited a second longer than the rest.
The gate that they waited at is newer than 0.3.0.

The lines that workers log for slow requests showed three causes.

1. A worker that had taken a tenant over with no request still had the dead writer among its routes. So it sent a request for its own tenant away.
2. That request then waited at each standby's gate for failovers, behind thousands, only to be told where to go. Then it waited at the writer's.
3. When a tenant's first request was past the gate and already refused, those that followed it took that for a failure to pass. One of them queued anew, and so on for each.

Now a worker looks at its own replica whenever a route's writer doesn't answer. At the gate, only the requests that have come to their tenant's first standby wait in the crowd, and all others go ahead. Followers go on if their first has passed.
`TestAMemberThatKnowsADeadWritersSuccessorSendsNobodyElsewhere` and `TestRequestsThatOnlyNeedDirectionsShareOneTurnAheadOfAFailoversCrowd` fail without that. [The journal](../failover-tails.md) has the figures.
