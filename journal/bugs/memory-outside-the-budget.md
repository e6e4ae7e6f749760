# Some memory is outside any budget

Status: fixed
Area: overload
Severity: outage

Developers (models) saw a worker with `--memory 512MB` killed in a cgroup of that size, under `paddock bench overload --via any --cores 4 --tenants 2000 --times 3 --duration 15s`.
Open tenants and the check of an imported file were counted nowhere. A developer (a model) then tried other loads, and found two more causes.

## Fixed

The figures are peak resident memory with `--memory 512MB`, on four cores and with no cgroup. That benchmark now peaks at 419 MB.

| Load | Before, MB | After, MB | Fix | Test |
|---|---|---|---|---|
| `bench crowd --tenants 60000 --rate 500` | 697 | 432, and 469 while they open | Once the heap is nearly full, the longest unused tenants sleep early, and cold ones wait for their places | `TestAFullWorkerOpensATenantOnlyInPlaceOfAnother` |
| 6,000 clients that ask for 240 kB, and don't read | 978 | 407 | Answers from 16 to 256 KiB have a pool, and go to the spool past it | `TestUnreadAnswersOfAMiddlingSizeStayWithinTheirPool` |
| A failover of 100 tenants, each with 16 MB of changed pages | 775 | 440 to 479 | Replays take turns with the memory for their batches | `TestReplaysTakeTurnsWithTheirMemory` |
| The check of an uploaded file | Not measured | | It claims from the statements' pool, and has a statement's allowance | `TestACheckHasNoMoreMemoryThanAStatement` |
| The table of spilled pages, on a large disk | Not measured | | The spill file is bounded by memory too | `TestALargeDiskHoldsNoMorePagesThanMemoryCanIndex` |

Connections were the first suspect, and were innocent: 6,000 busy clients with bodies or answers of 8 to 180 kB peaked at 338 to 420 MB before any of this.

**Cost.** A worker with more tenants in use than it holds keeps opening them anew: that crowd's p99 went from 71 ms to 5.1 s, with no request failed. A file whose check needs more than the worker allows a statement gets 413.

## Found by reading, then shown and fixed

For the runs with a cap, a watcher killed the process once its resident memory had passed it.

**The index of unstamped keys** took 4.25 bytes a key, for any number of tenants. Fifty books of 200,000 keys took 45 MB in a test; filling a real worker takes hours, and wasn't done.
Tables past a pool of 1/16 now go to one temporary file, with checksums (internal/worker/tenant/stash). One that the disk loses or refuses is made again from storage. Reading a table or a segment of receipts takes turns with its memory too.
Refusing keys past the pool was no way out: a new writer must search them all, whatever room it has. It costs two small reads for each table on the disk, in the write turn.
`TestTheIndexesOfManyTenantsStayWithinTheirMemory` and `TestEveryKeyIsFoundWhateverTheDiskDoes` show it.

**A restore, or a long read beside writes,** kept an entry for each page that differed, so that a page cached from one image wouldn't pass for another's. With `--memory 512MB` and that cap,
restoring 9 GB got the worker killed. It now stays at the 366 MB that filling the tenant took. A cached page says instead which image it came from, and a restore notes only page numbers, at about 10 bytes a page.
It costs a read that has outlasted a checkpoint the use of the page cache for pages that only it asks for: they come from the disk cache. `TestARestoreOfAnySizeFits` and `TestALongReadHoldsNothingForThePagesThatChangeBesideIt` show it.

**The proxy** held each answer whole until its client had read it. Under a cap of 1,280 MB it was killed at the 72nd unread answer of 16 MB. It now holds 90 of them in 357 MB: past 256 MiB they go to temporary files (internal/clients/proxy/answers.go).
Leaving them with the worker was no way out. A shared connection can't wait for one client, and slow ones would have taken every other connection to that worker.
It costs the proxy its claim to need no disk. Where it can write none, an answer past those 256 MiB gets 504. `TestUnreadAnswersStayWithinTheProxysMemory` and `TestAnAnswerThatFindsNoRoomIsInDoubt` show it.

**A standby** took every tenant that it was offered. The guess of some kilobytes each was high: 200,000 with empty logs took 142 MB in a test. A real worker of 512 MB that held 32,000, a third as their writer, peaked at 416 MB, and one machine couldn't open enough to kill it.
Its heartbeats now say when it holds one for each 8 KiB of `--memory`, and writers then pick it for no further tenant. A bare refusal would have had each of them take a new lease to ask again, without end.
With that limit lowered to 256, a real cluster kept its leases steady, and served all 900 tenants after a writer was killed. It costs such tenants a standby if there is no other worker: after that kill, 435 had none, and the status said so.
`TestACrowdedWorkerKeepsItsTenantsAndStandsByForNoMore` shows it.

None of these fixes has run in a cgroup, which also counts the kernel's buffers. [What else may grow](../leads/load.md#memory) has not been shown.
