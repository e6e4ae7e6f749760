# The dashboard hides some of a tenant's troubles, and blames healthy workers

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model), in a browser, on 0.4.0.

| What it showed | Cause | Fix |
|---|---|---|
| With two of a tenant's workers killed, the list had a green "open" | The listing went by the head alone | An entry is `stale` if its writer is down |
| Neither a tenant's page nor `tenant show` said that it refused writes after a failed migration | The answer told of holds, but not of failures | Its writer adds `writes_refused`, with the text that a write would get |
| For 2 s after a writer was paused, the healthy new writer was said not to answer | `Show` asked the old head's writer, and then marked the new head as stale | It asks the new writer too |
| "concurrent true" stood beside "not_concurrent true", and the cluster's setting was overlooked | `tenants.js` merged the limits by name | One row gives the setting in force |
| With two workers or stores down, the page blamed the worker that served it | Any call that took 4 s was put down to that worker, though it may wait 9 s for others | The warning names no culprit |
| The banner turned green again while a worker was dead | Its colour went by `redundant`, which returns once the tenants have new standbys | It is amber while there is any problem |
| A click on `worker-1` listed `worker-10` too | The filter matched parts of names | A whole name matches only its node |
| A name with a space was encoded twice | The address's fragment wasn't decoded | It is |
| A long name pushed figures out of their cards | Cells never wrapped | Names do |

**Wrong guess** Our first test of the failed migration had one tenant. A migration that fails everywhere is held, and nobody is behind it, so that tenant rightly took writes.

**Tests** `TestDashboard`, `TestATenantIsShownToRefuseWritesAfterAFailedMigration` and `TestANewWriterIsNotSaidToBeSilent`.
