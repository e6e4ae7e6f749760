# Tenants' shares of a busy CPU are only roughly equal

Status: fixed
Area: overload
Severity: minor

Developers (models) eased the test when the scheduler changed, from within 2% to within 1.6 times. On made-up time, beside three tenants with 16 tasks each, a tenant's one task
took 25 to 29 s where an equal share would take 20 (875 runs).

## Cause

The levels took turns, and each had its own round of tenants. What a tenant ran at one level didn't count at another. And a tenant with many jobs was back in the round as soon as
an allotment began, one with a single job only once it had ended. A stream of 100 ms statements lives in the first two levels, and so took half of the CPU from any number of reports.

## Fix

Each tenant with long jobs has an account of all that it has run (internal/worker/admit/schedule.go). The last level runs the allotment that would end first under equal shares, as weighted fair queueing does.
Equal reports still end in turn. A tenant that is 3 s ahead leaves the middle level to the others. An account stays within 4 s of the equal share, so cores that were idle leave no lasting debt.

**Wrong guess.** Ordering the last level seemed enough. Nine reports beside a stream of 100 ms statements still took 94 s in place of 50.

**Cost.** Each 2 ms at the last level looks through the tenants that wait there, of which there are at most 128 for each core. Short requests don't come there.
Shares are equal to within an allotment of 1 s, and not at every moment.

**Tests.** `TestManyTasksGetATenantNoMore` is back at 2%. `TestATaskEndsAsSoonAsWithAnEqualShare` tries random neighbours, and `TestAFloodOfMiddlingTasksGetsATenantNoMore` that stream. All are on made-up time.
