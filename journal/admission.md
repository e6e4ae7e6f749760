# Admission

Bookkeepers all close their books on the same day. With input inside every stated limit, 87dad97 ran out of memory, let one tenant
take what all share, timed out every report at once, and under overload replaced healthy writers. `paddock bench month-end` and
`paddock bench overload` reproduce each case.

## The design

The old limits were counts, each for one resource and blind to tenants: 16 reads, 8,192 streams, a sixteenth of memory for bodies, 1,024
requests waiting for a core. A count is wrong for memory, since a connection takes from 0.3 to 256 MB, and a limit that is blind to tenants
goes to whoever comes first. There are only three kinds of resource, so package `admit` has three types, with one rule.

### Bytes: no tenant holds more than it leaves free

This is the dynamic threshold of shared-buffer switches. It needs no count of active tenants and no fixed quota, and it always leaves room.
By itself it starves a large claim, and claims that grow can wait for each other for ever. So one claim at a time, the oldest that doesn't
fit, is outside the count. A pool's bound is therefore its size and one request.

- **Reserving a statement's memory before it runs** was rejected: nothing in its text says whether it takes 100 KB or 100 MB.
- **Waiting where it stands** isn't enough. A sort has a few MB within its first quantum, so 300 that wait hold a gigabyte. A request outside a
  transaction has had no effect until its record is appended, so it is undone, and waits with nothing, its write turn included.
- **Sharing the memory for bodies fairly** would still let any number of slow tenants fill it. Bodies and answers go through the disk instead. Memory is
  then held only while the server works, so every wait for it ends.
- **Idle holders have their own pool**, or open transactions could keep statements waiting for as long as their clients liked.

### Cores: in turn, and not in equal shares

Equal shares make equal jobs all end at the last moment, and hold all their memory until then. First come, first served makes a 5 ms query
wait for every report. Three levels that take turns, with allotments of 10 ms, 100 ms and 1 s, give short jobs the first and long jobs the second.
The last level [goes by what each tenant has had](bugs/cpu-shares-are-unequal.md), so none ends much later than with an equal share.

- **Deadlines in real time**, now plus the allotment, were rejected on paper. Once a backlog is overdue, every new short job waits behind it.
- **A level for each tenant** rather than each job would put a tenant's posting behind 200 reports because its own report is there.
- **Half of the cores** can't give 80% of their rate. With all of them, Go's scheduler looks at the network only every 10 ms, and SQLite's
  sorter doesn't yield for as long. So while long work runs, the worker doubles its threads, and the kernel does the interrupting.

### Requests: a window that forgets slow ones

A fixed bound on requests under way clocks itself, whatever the bottleneck is. But requests that are held through a failover, or behind
reports, would fill it and shut out everyone else. A standing queue delays even the quickest request, and a failover doesn't. So a request stops
counting at four times the quickest recent answer.

- **Measuring the scheduler's delay** sees only the cores, and not a full network or disk.
- **A rate for each tenant, set by feedback,** has to move over four orders of magnitude within the first second.
- **A queue for each tenant** can't tell a light tenant from a heavy one when there are more tenants than places. A decaying tally can.

## What each change gained

These runs were on virtual machines of 8 cores, with the servers on 6 (4 for overload), one run for each figure. Their first touch of a
page of memory is very dear, and the neighbours' p99 with no heavy work ranged from 4 to 30 ms. So only large differences mean anything.
[Performance](past-runs.md#month-end) has the final figures.

### Reports

| 200 reports, or 100 where marked * | Finished | Neighbours' p99, ms | Peak memory, MB of 512 |
|---|---|---|---|
| 87dad97 | 0 | 590 | 994 |
| Levels, claims, all cores, doubled threads | All, at 89 and 93% of the idle cores' rate | 248, 438 | 391 |
| And SQL that ran long waits before it starts * | All | 23, 32, 51 | 318 |
| And `SCHED_BATCH` with a slice of 100 ms * | All, at 92 and 102% | 12, 15 | 320 |
| `SCHED_IDLE` instead * | All, at 71 and 92% | 8, 15 | 319 |

The second row's p99 was all in its first second. Each report had a free quantum and opened a connection, and postings waited behind
those in order of arrival. Nothing in a request says that it is long, but at month-end every tenant sends the same text.

After that, each of a commit's hops waited for the end of a thread's time slice. `SCHED_IDLE` was rejected, since a thread needs privileges
to leave it, and an idle thread that holds one of Go's locks may not run for long. The longer slice needs Linux 6.12, and a goroutine tied to its
thread, which must be undone before a cursor's coroutine switches.

Index builds first wait for storage, so all had started before any was known to be long. Having `CREATE INDEX` wait for a slot from the start took
the neighbours' p99 from 46 to 102 ms (five runs) to 32 and 35.

A posting that is kept from its core for 2 ms looked long too, and queued behind every report's first 10 ms. A task's free time now
also needs 64 ticks of SQLite's.

### Memory

Claims at each tick bounded sorts and index builds, but not `randomblob(3e7)`, which allocates and fills within one call. A hundred of those took
a worker to 546 MB, and the neighbours' p99 to 4.5 s on a busy machine. Asking before the sandbox grows gave 234 MB and 34 ms.

A fixed bound on the claims that wait let 25 tenants' 2,500 take every place, and three of the neighbours' documents were refused.
The places are now shared by the same rule as the bytes.

### Overload

| Two to ten times the peak | Goodput, % of the peak | Healthy writers replaced |
|---|---|---|
| 87dad97 | 71, 77 | 794, 0 |
| A gate that refuses at once when 4 windows wait | 48 to 92; 36 and 59 with a window of 96 a core | 0 to 2,912 |
| One that refuses after a second's wait | 88, 90, 94; 68 with a window of 128 a core | 0 in all four |

The wrong guess was that a quick refusal is a cheap one. A client with a fixed number of connections sends its next request as soon as it is
refused. At 30,000 refusals a second, every hop of an admitted request waited behind them in the poller, and goodput fell from 18,000 to 3,000.
Making the heavy tenants wait holds their clients back. It follows that the generator, with 8,192 requests outstanding, never gets to
send much more than the peak. Clients that open connections without limit would still make the worker pay for each refusal.

In the one run whose logs were kept, the takeovers weren't failovers. A worker that shared three cores with two others used under 80% of the two
that it counted, waited three times as long for them as its peers, and handed its tenants over as a slow machine. A worker with a queue at a gate
now reports its cores as full.

With `--memory 512MB` both 87dad97 and the first gate collapsed to 5 or 6% of the peak, and replaced over 5,000 writers. About 2,700 connections took
the live heap past its limit, and the collector ran without a break. The limit now rises by 64 KB for each goroutine past a few hundred, which gave 83% and no
takeover, at 664 MB. Refusing connections would keep the budget, but would shut out the light tenants' too.

### Failovers

The first gate refused after a second. With the cores full, it refused 3,000 to 7,000 of a stampede's 8,000 requests, which 87dad97 had held.
It now holds a burst for 5 s. And when takeovers make everything slow, held requests no longer stand out by their age, and kept bystanders from
the window. The router and the host now say which requests will be held, and those pass outside it. With that, four stampedes with the gates
and four without gave bystanders a p99 of 1.2 to 2.0 s and 1.3 to 1.7 s. Admission doesn't make a stampede cheaper: on these machines the
workers spent it on first touches of memory, for 8,000 new connections and the reopened tenants' pages.

## Before and after

Three runs of each, in turn, on a quiet machine. Memory is a worker's peak in MB, with a budget of 512, and p99 the neighbours', in ms.

| Case | 87dad97: finished | p99 | Memory | Now: finished | p99 | Memory |
|---|---|---|---|---|---|---|
| `reports` | 0 of 200 | 279 to 430 | 1,009 to 1,014 | 200 | 8 to 9 | 403 to 414 |
| `sorts` | 0 of 300 | 1,114 to 1,950 | 3,085 to 3,128 | 300 | 8 to 16 | 411 to 422 |
| `blobs` | 100, with 262 to 339 takeovers | 4,850 to 5,374 | 1,853 to 2,009 | 100, with 0 to 2 new leases | 9 to 23 | 214 to 263 |
| `indexes` | 100 | 279 to 672 | 1,432 to 1,440 | 100 | 16 to 25 | 401 to 404 |
| `snapshots` | 651 to 971 of 2,500 | 10 to 75 | 2,043 to 2,869 | 28 to 82 | 6 to 11 | 442 to 504 |
| `uploads` | 1 of 14 | 6 to 64 | 305 to 313 | 14 | 27 to 84 | 295 to 299 |
| `readers` | 48 to 58 of 120 | 48 to 89 | 736 to 886 | 120 | 53 to 68 | 244 to 250 |
| `writes` | 3 of 40 | 178 to 229 | 376 to 439 | 40 | 184 to 205 | 410 to 414 |

At ten times the peak, goodput went from 77 to 88% to 86 to 100%, and the light tenants' p99 from 0.7 to 1.5 s to 0.4 to 0.6 s. On that machine neither build replaced a writer.

## Memory under a hard limit

The pools bounded what they counted, and the worker still reached 538 and 664 MB with a budget of 512. In a cgroup of that size, a mix of all the cases got two workers of three killed.
We went through what a request can make a worker hold, and found these uncounted:

| What | Could reach | Now |
|---|---|---|
| The one claim that is outside its pool | The tenant's `memory_bytes`, 256 MiB | A quarter of the memory; the pages give way first |
| Clients' connections | 100,000 | Sized by the memory |
| Bodies of up to 64 KiB | As many as wait | Pools of their own, from 8 KiB |
| Large calls on their way in | One from every peer | Refused at their first frame |
| An answer after its SQL has ended | As many as a slow commit or link holds up | It keeps its claim |
| Files being written, and large reads | 16 MB each, for every checkpoint and large commit | A pool; a bound on bytes |

Reserving for the worst case of each would leave nothing for pages. So the page cache is the one elastic part: it lends what the heap and SQLite need beyond theirs, before they take it.

Peak memory in MB, on a virtual machine of 8 cores:

| | All cases at once, at half size | Three times the peak, from stock clients | Its goodput, % |
|---|---|---|---|
| Before | Two workers killed | 749, with no limit | 80 |
| All of the above | 448 | | |
| With the heap's memory touched ahead, [for takeovers](takeover.md) | 534 | | |
| But not once the runtime has gaps to give back | 462, 464 | 458 to 497 | 11 to 16 |
| The heap may take all that SQLite isn't using | 465 | 539 | 83 |
| Only what is beyond SQLite's part | 450, 458, 464 | 452 with no limit; **killed** in one | 61 |
| A margin, and a third fewer connections | | 424, 425 | 56, 71 |
| The margin, and small requests' connections counted: **chosen** | | 423 | 71 |

- **Wrong guess: that a fixed ceiling on the heap would do.** With 2,800 connections the collector took 58% of the CPU, much of it scanning stacks.
- **Wrong guess: that small requests need no count,** since few run at once. When each waits for a spilled page, hundreds do. The killed worker's addresses showed about 460 connections. They are
  now counted every 25 ms, and the heap gives way. They still aren't refused, so that bound is only as good as its margin.
- **Closing idle connections first,** at the limit, gave a neighbour an unknown outcome. Stalled bodies now go first, since they can be told 429. Idle ones still have to go when there are no others.

[Background work](background.md) and [large requests](large-requests.md) have entries of their own.

## Left

- A read transaction that waits for its client keeps its whole connection, although it needs only its snapshot.
- Small statements should take a claim when they wait for a page, rather than be counted afterwards.
- [Some memory may still be outside any budget](leads/load.md#memory).
