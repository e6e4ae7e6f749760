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

## On 0.5.0

Another tester (a model) found more. The first two rows above had been fixed only for the easy case.

| What it showed | Cause | Fix |
|---|---|---|
| With the coordinators down, tenants of dead workers stayed green. With them up, the list lagged by 8 s | It went by the membership | A listing asks each of its writers |
| The list marked no tenant that refuses writes, and a cold one had no mark on its own page | Only a writer's own answer had it | It comes from the head of a cold tenant, and from the writer of an open one |
| A token of the scope `tenants` got an error above empty cards, even after its revocation | The first page needs another scope, and refusals are remembered | It gets the list |
| A deleted tenant's page still said "open" | A failed refresh kept the old content | A 404 clears it |
| 644 KiB, where the command line had 660 kB; limits in bare bytes; advice with no tenant's name; no age for old figures | | Each as one would expect |

The list also has a filter and a way back. The filter takes the start of a name, and there is no total: a part of a name, or a count, would read every head.

## Before 0.6.0

These were found while the dashboard was given that release's features.

| What it showed | Cause | Fix |
|---|---|---|
| "All is well", as did `paddock status`, while a tenant's key was denied | A denial only closed the tenant, which then looked like any cold one | Workers report the keys that they have missed in the last minute. A tenant's page also tries its key, by `key/check` |
| A slow worker that kept its tenants was green | Its state is still `up` | A reason for slowness counts too |
| A tenant whose head can't be read had a size of 0 B | The entry has only a name | It has no figures, and is red |

The list of tenants tries no key, since a page of it would take 50 calls to the key service. So a cold tenant with a denied key is only cold there, and the status misses it unless somebody wants it.
For the same reason as the total, there is no list of shredded names, or of tenants' own tags that are about to end.

**Tests** `TestDashboardOfTagsKeysAndStores` and `TestDashboardBeforeAnUpgradeIsFinished`.
