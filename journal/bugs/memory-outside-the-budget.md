# Some memory is outside any budget

Status: open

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

## Left

- A standby takes every tenant that it is offered, at some kilobytes each. That matters if the other workers are far larger.
- The proxy holds each pipeline's answer whole until its client has read it.
- None of the fixes has run under a container's limit, which also counts the kernel's buffers.

No test shows it: what is left was found by reading.
