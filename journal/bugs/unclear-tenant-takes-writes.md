# A tenant that is held as unclear takes writes that the migration in doubt never converts

Status: open
Area: migrations
Severity: wrong

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** Another tool has converted a tenant to cents. The same migration is then added paused, and the tenant is held as `unclear`. The old application's write in dollars succeeds, and after `release --has` nothing converts it.

**Cause.** `Plan.Behind` refuses such a tenant's writes only once the migration has been rolled out to it.

**What was tried.** No fix was attempted. Refusing at once takes one line, but [it was rejected before](../behind.md#wrong-guesses): `add --paused` or a canary would stop the writes of every tenant with an odd row in its tool's table. Nor would it be enough, since the same write goes wrong from when the other tool ran, before Paddock has heard of the migration. A narrower rule is possible: refuse only if the table shows this very migration. The stored progress doesn't keep that reason in a form that a rule could use.
