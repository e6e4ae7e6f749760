# With stores 200 ms away or more, small imports fail, and from 300 ms so do cold tenants' requests

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) saw it, and a developer (a model) measured it. Nothing is lost, and each answer is true. But the manual gives no bound on the stores' distance.

## How it showed

A relay delayed all that went to a store or came from it. Each row is one run.

| Call | 200 ms each way | 300 ms |
|---|---|---|
| Import of 1 kB or 300 kB | 504 after 13 or 14 s, though the tenant appears | 504 after 16 to 18 s, and no tenant |
| Import of 5 MB | 201 after 15 s | 201 after 21 s |
| Creation | 201 after 7 s | 504 |
| Sleep | 200 after 8 s | 504, though it goes on and ends |
| A cold tenant's read | 200 after 5 s | 503 |
| `backup run` | Succeeds | Succeeds. The tester saw an open tenant make no checkpoint for it |
| The status | All is well | All three stores are down |

## Cause

A publish takes three round trips and a claim two, since a worker proves before and after that storage is no old copy (`Binding.guard` in internal/cluster/binding.go). An import makes a dozen and more
within a fixed 8 s, plus a second for each 256 KiB (`contend` in internal/worker/tenant/provision/create.go). That is why a larger file succeeds.
A failover's times, and the verdict that a node is down, are fixed shares of the promise of 10 s too (internal/base/timing).

## The fix

A call to a store now carries the landmark, and the store looks for it itself ([the journal](../wakes.md#the-proof-travels-with-the-call)). So a claim, a publish and a read of a missing head each take one round trip.
A creation also reads its name once and not twice, which makes three calls in all where there were nine. The status waits for a store as long as any call does, 1.25 s, where it gave up after 0.5 s.

Ending an import only after a time without progress was rejected. Rivals for one name would keep each other waiting past the 10 s, and it would mend one row of the table.

`TestATenantLivesItsWholeLifeOnDistantStores` imports, creates, wakes, sleeps and asks for the status at 300 ms each way.

There is still a limit. An import makes five calls within its 8 s, and each takes two round trips if the stores are as far from each other as from the workers. By that count, imports fail from about 400 ms each way.
