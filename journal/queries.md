# Queries and fixes across tenants

## The problem

Nothing could be asked of all tenants. A model that tried Paddock as a bookkeeping company would wrote its own fan-out. That did 178 cold tenants a second,
took 5 to 13 ms of CPU for each, and woke and billed them all. Fixes had to be migrations, which report no rows and hold up later ones.

The targets were 0.3 ms of CPU for a cold tenant's point query and 3 ms for a sum over 1 MB, a million tenants in a minute on 8 cores, and others' p99 within 1.5 times the calm one.

## The choices

**Cold tenants are read with no lease.** A commit needs a settled head with members (C3), so a settled head with none has every acknowledged commit. Package `cold` is only that.
A head with members always goes through the router, even if its writer is long dead, since the latest commits are in logs.
Up to 16 MB, a tenant is read past the worker's caches, so it evicts nothing and leaves nothing for a purge to miss. A larger one needs the disk cache and its reading ahead.

**Lines leave in order of name.** Then the last name is the whole state of a query, any worker can resume it, and a batch can be dealt again with no duplicates.
The other way, lines as they finish, needs a set of finished tenants somewhere durable. The price is that one slow tenant holds up the stream, once three batches for each worker are done behind it.
A result that is too large to wait in memory is dropped, and made again when it is next.

**A tenant must have exactly the migrations that there were when the query began.** We first meant to flag only tenants with a step due. But a canary, a pause or a migration added
mid-query mixes cents and euros just as well. So the position carries each group's count, and any other count fails unless `--any-schema` is given.

**A fix's key is a row of the tenant.** In the head it would outlive a restore that undid the fix, and exports would lack it. As a receipt it would expire. It is stored even if no row changed,
or a late rerun would change rows that came after the fix. The receipt is used too, so a resend after a failover gets the first attempt's rows.

## Measured

`go test ./e2e -run '^$' -bench QueriesAcross` has three workers, three stores and 2,000 imported ledgers of 1 MB, each with three later postings. The stores' files were in the kernel's cache.
All nodes and the client shared 8 virtual cores of an AMD EPYC. Each cell is one run, and repeats of the old row differed by up to 9%.

| CPU µs for a tenant, all nodes | Recent row | Old row | Sum of 11,650 lines |
|---|---|---|---|
| 12 under way on each worker, first reads of 16 KiB | 467, 482 | 628, 629 | 3,015 |
| The same, 4 KiB | 546 | 703 | |
| 96 under way, 4 KiB | 429 | 532 | |
| 96, 8 KiB | 413 | 505 | |
| **96, 16 KiB, as built** | **376** | **435** | **2,950** |
| 192, with grown stacks and fewer system calls at the stores | | 421, 435 | |

That is 16,400, 14,800 and 2,500 tenants a second. **The sum meets its target, and the point query misses it:** a million would take 61 to 68 s, if the rate holds. We didn't run a million, nor time S3.
The profile is flat. A recent row takes two calls to storage, and with 12 under way the stores spent 185 µs on those. Zstandard was a sixth of the workers' share, and SQLite itself under a tenth.
What is left to try is one call for many tenants' files. We had guessed that smaller reads would help, but a call costs more than 12 KiB does.

| p99 in ms of 2,000 postings a second on 12 cores: calm, and beside the query | Point query | Sum |
|---|---|---|
| Widen until clients feel it, as other background work does (one round) | 5.9, 33 | 20, 63 |
| One under way for each core (disks in memory, median of 3 rounds) | 4.9, 5.3 | 3.7, 12.1 |
| A half for each core (likewise) | 3.4, 4.3 | 2.9, 6.3 |
| **A quarter for each core, as built** (likewise) | 3.7, 5.2 | 8.1, 11.5 |
| A half, and a quarter for scans (real disk, median of 11 rounds) | 5.0, 8.8 | 7.8, 8.9 |
| A quarter (real disk, while others saturated it) | 72, 54 | |

The disk was shared with other work, so these are rough. The usual gate narrows only after clients have waited, which is too late for a p99. So the queue is deep only while no worker has clients.
A quarter gave 1.4 times the calm p99, at 3,600 and 800 tenants a second. A half missed the target on a real disk, and **a quarter has yet to be shown on a quiet one.**

A fix of one row took 1.5 s for 2,100 tenants on 12 cores, its dry run 0.39 s, and a rerun 0.16 s. Large results are bound by the client's JSON decoding, at 300,000 to 570,000 rows a second.

## Checked

`paddock verify` judges each tenant's line against its book. Runs of 2 and 5 minutes, with 59 faults and an added group of stores, kept every promise. So did one on a flaky S3 server.
A build that read open tenants' heads as if they were cold, and ignored keys, broke "agrees with real time" 112 times and "applied twice" 120 times in 15 s.

## What an independent tester found

The tester was a model. It found [a fix that could erase another's key](bugs/fix-renames-earlier-key.md), [a dry run that passed where the fix would fail](bugs/dry-run-passes-on-frozen-tenant.md),
[gaps in a fix's report](bugs/fix-report-has-gaps.md), and [a branch that gave up on a slow migration](bugs/branch-gives-up-on-slow-migration.md). Two things changed in the design:

- **Once the output has stalled for a second, a finished batch makes way for the next.** It waits in memory, of which a worker's queries share a twelfth of its heap. With one worker and a first tenant that never ends, all batches of 800 tenants are now read, where three were.
  A fix that writes keeps the short lead. Otherwise it would change thousands of tenants while its operator sees no progress, and thinks that there is still time to interrupt it.
- **A tenant that has gone to sleep since it was listed stays cold.** The worker that would wake it reads its head first, and sends the query back. Reading the head again at the sender would have cost a read for every open tenant, and left a gap.

Each resumption is still an audit event of its own, with its `after`. It reads data anew, perhaps days later, and any caller can make up a position. Leaving it out would let a token read everything unrecorded.

At first an application could change `libsql_fixes`, for the sake of tools that drop or empty every table. But a tool that drops only the tables it doesn't know would have had a fix apply twice, with no error.
So the authorizer now refuses it, through triggers too, and the admin token is the way out. A dump is known by a fact, and not by how its text looks: its transaction has created the table.
Prepared statements are shared, so each keeps a note of what the authorizer saw, and is checked again when it runs. Comparing the keys at each commit would have cost every request a read.

With 100,000 imported tenants of 16 KB, three workers, three stores and the client on 8 cores, a point query took 2.55, 2.59 and 2.47 s, and every tenant came once.
That is 0.16 ms of the nodes' CPU for each, and 25 s for a million if the rate holds. Such a tenant is one small file, which was in the kernel's cache, so this shows that the listing scales, and doesn't replace the figures for ledgers of 1 MB.

These held:

- Results of 28 MB, and dry runs that write 30 MB, for each of 40 cold tenants on workers with `--memory 256MiB`. The workers' peak resident size was 252 MiB, and 266 MiB after a query that built a text of 24 MB in each.
- A token that was revoked during a query through the proxy, which ended it at once. Lines came unbuffered through the proxy, and through nginx with HTTP/1.1. With HTTP/1.0 the refusal names the cause.
- Tenants that 0.3.0 stored with indexes on expressions, which passed `integrity_check` and took a fix.
- 25 races of a fix with a restore. Each left both the key and the change, or neither.
- Floats, 64-bit integers, empty text, NULL, line ends and NUL, in CSV and JSON.
- `group delete` beside a create and an import. The delete won all six races, and the tenants worked with an empty plan. [That race is now closed](groups.md#making-and-deleting-one).
- Three `kill -9` of one `--into` over the 100,000 tenants. It resumed each time, and the file had each tenant once.

The S3 trial now plays episodes, and so sends queries and fixes. The tester changed no other existing test, but for adding cases.
An independent reviewer (a model) found that trial stricter: its faults, seed, traffic and verdict are as before, and the episodes come on top.

### Others' p99 on a quiet disk

These runs had 12 cores of an idle machine, with ext4 and 2,000 postings a second. Each figure is one run: the median p99 of three rounds beside the query, over that of three calm ones.

| Design | Point query | Sum | Tenants a second for that sum |
|---|---|---|---|
| No reading ahead | 1.12, 1.28, 1.15 | 1.67, 1.39, 1.58 | 549, 672, 689 |
| Always reading ahead (ec1b089b) | 1.11, 1.24, 1.17 | 1.43, 1.96, 1.97 | 150, 543, 526 |
| **Reading ahead once the output has stalled for 1 s, as built** | | 1.81, 1.04, 1.33 | 688, 670, 686 |
| The same, with an eighth of a scan for each core (7219b196, reverted) | | 1.20, 1.14, 1.15 | 23, 27, 20 |

**A point query meets the target of 1.5. A sum doesn't reliably:** it missed in three of the six runs of the first and third rows. The tester guessed that half the width would halve the rate,
but a gate narrower than one turn gave a twenty-fifth. That was [a mistake in counting](#fewer-calls-and-bytes).

With no clients, that machine took 0.73 to 0.89 ms of CPU for an old row, and 4.8 to 5.6 ms for a sum, with or without reading ahead. So there **both miss their targets for CPU.**
Whether the machine or the 12 cores explain the difference from the figures above wasn't found out.

## Fewer calls and bytes

`perf` over all nodes, with 1,500 such ledgers, gave this budget.

| For one tenant | Old row | Sum |
|---|---|---|
| Calls to storage, and their bytes | 3, with 52 KB | 3, with 710 KB |
| SQLite | 3% | 24% |
| Decompressing | 6% | 4% |
| The stores, in all | 41% | 39% |
| The rest of the workers, mostly their half of those calls: TLS, copies, goroutines and timers | 50% | 33% |

So the SQL was not the cost. A sum fetched every table and index of its tenant, to read one table.

- **A scan fetches only its own table.** An interior page of a b-tree names its children, and one read asks for just those parts of the file. That happens at once if the tenant before was scanned, and otherwise after three children.
  We didn't reuse the last tenant's page numbers, which would be right only for a benchmark's equal copies. S3 still sends the whole range.
- **Reads share calls.** While one call to a store is under way, later reads gather for the next. Whatever that doesn't bring is read in the usual way, so hedging and repair needed no second version.
- **A lookup fetches only its pages,** except near a file's ends.

| CPU µs for a tenant, all nodes on 12 cores, one run each | Old row | Sum |
|---|---|---|
| Before | 561 | 3,387 |
| Only the scanned table, and one unhedged call for each read, with reused buffers | 502 | 1,892 |
| And shared calls | 469 | 1,986 |
| And first reads of 4 KiB, in place of 16 | 418 | 1,888 |
| Or of only the page | 393 | 2,030 |
| 4 KiB, and the small latest file in pieces too | 497 | 2,036 |

We had expected most from sharing calls, and it gave 7%. The transport already put the calls of one moment into one packet.

On an idle machine, with 12 cores and three runs of each build in turn, an old row went from 707, 961 and 668 µs to 586, 534 and 547. A sum went from 5,296, 5,057 and 4,147 µs to 2,733, 2,458 and 2,427.
**The sum meets its target of 3 ms, and the point query still misses its 0.3 ms.** No part of it is over 8% now. It is three dependent reads, each through the store's index, a file, TLS, and the timers of every layer around storage.
To halve it, the SQL would have to run at the stores, or a cold tenant would need a layout that one read can answer.
On 8 cores, as in the first table, one run gave 365 µs for a recent row, 397 for an old one and 1,949 for the sum. That is 16,600, 12,600 and 3,800 tenants a second.

Beside that cheaper sum, others' p99 on the idle machine was still 1.30, 1.51 and 1.51 times the calm one. So scans now get an eighth of a turn for each core, which had given 1.14 to 1.20 above.
Its rate of 23 tenants a second was the benchmark's mistake: it counted only the lines that had left in order within a round of 1.5 s. By the workers' own counters it is 570 to 700.
Three runs as built gave 1.00, 1.12 and 0.22, but on a shared disk whose calm p99 was 11 to 110 ms.

A tester then made six runs on the idle machine's 12 cores, of 5fe64653 and 63609d0f in turn. **Others' p99 met its target in all:** it was 1.12 to 1.43 times the calm one beside the point query, and 1.12 to 1.34 beside the sum.
An old row took 487 to 627 µs, at 11,900 to 14,100 tenants a second. **The sum took 2,918 to 3,509 µs, and so missed its target in five runs.**
It did only 1,100 to 1,400 tenants a second. It ran just after the postings, and may still have been giving way to them, but that wasn't checked.

### What a second independent tester (a model) found

No answer was wrong. Six queries over 90 different tenants of up to 20 MB, with pages of 512 bytes to 64 KiB, matched plain SQLite. They did so on S3, during a move of slots and a restore on demand, with uncached stores,
and with one store paused, dead, emptied, or holding its files in each other's places. `paddock verify` kept every promise that it judged, for 4 minutes on stores with an added group (seed 4301), and for 2 on S3 (seed 4302).

After a fix, these still worked with a tenant's own token: Drizzle's push and migrate, three kinds of dump, `VACUUM`, `ANALYZE`, `REINDEX`, renames, and both kinds of replica. So did imports and the feed.
[Prisma's push didn't](bugs/prisma-push-fails-after-fix.md), and [an application could invent keys](bugs/application-invents-fix-keys.md) before its first fix. [Both are fixed](fix-keys.md).

`TestALookupFetchesLittleAndNothingIsKept` now expects exactly three calls for a scan, which follows the design. But nothing checked any more that distant storage gets just one, so `TestAScanTakesOneCallToDistantStorage` does.

## The last figures

These runs had 1,500 ledgers, with all nodes and the client on 8 cores of the idle machine, and no postings before them. The two commits ran in turn. They differ in [the keys of fixes](fix-keys.md), and in nothing that was meant for speed.

| CPU µs for a tenant, all nodes | db6e2efd | 7342846d |
|---|---|---|
| Recent row | 410, 349, 362 | 367, 352, 370 |
| Old row | 476, 413, 435 | 406, 429, 549 |
| Sum | 2,085, 1,882, 1,922 | 1,887, 2,176, 2,309 |

**The sum met its 3 ms in every run.** One run on 12 cores of the shared machine gave 1,904 µs. That supports the guess above, that its misses came from running just after the postings.

**The point query still misses its 0.3 ms.** A million tenants would take 56 to 85 s at these rates. We profiled all nodes again for a plain gain, and found none.

| Share of an old row's CPU | Where |
|---|---|
| 18% | Sending and receiving, at both ends, with TLS |
| 17% | The stores' handling of reads. Their index is 4% of the whole, opening files 3% and reading them 3% |
| 9% | Decompressing |
| 8% | Allocating, which is spread over the other rows too |
| 8% | Go's scheduler |
| 5% | SQLite and its binding, apart from fetching pages |
| 2% | Reading the schema, likewise |

No function has over 6% by itself. Keeping files open at the stores would gain 3%, and a purge would have to know of it. A third has to go, which still takes one of [the two redesigns](#fewer-calls-and-bytes).
