# How the benchmarks measure and check

## Auditing tens of millions of postings

Ten minutes at 60,000 a second is 36 million postings, from many machines, and each must be shown to be there exactly
once.

1. **Keep every ref, and compare sets.** Over a gigabyte to hold and to ship between machines.
2. **Compare counts and sums.** Cheap, but a lost posting and a doubled one can cancel in a count, and a posting of unknown
   outcome makes every sum ambiguous.
3. **Number each tenant's postings, and remember only the exceptions.** Chosen. A ref holds the tenant, the run and a
   sequence number, and the accounts and amount are a hash of the ref. The generator keeps a counter, and the fates of
   those that weren't acknowledged. The audit reads the refs back, and works out every balance from them. Each shard owns
   its tenants outright, so no history needs merging.

The template's entries cancel in pairs, so the audit skips them. 8,000 tenants were audited in 1 to 4 s. The audit's own
test shows that it catches a lost, doubled, refused, foreign and half-applied posting.

## Taking turns with PostgreSQL

Keeping both systems up and alternating short runs would even out a noisy machine. But Paddock checkpoints up to a minute
after a commit, so that work would land in PostgreSQL's turn: it would slow PostgreSQL, and escape Paddock's CPU count.
So each system runs alone, from empty disks, and whole turns alternate.

To check that PostgreSQL was set up well for the posting, it was compared with a separate, earlier tuning run on the same kind of machine:
17,159 commits a second at 387 µs each here, on a shared machine and without huge pages, against 18,276 at 379 µs.

## Tenants that have lived

The headline came from 8,000 copies of one three-table template, which is the best case for sharing connections, and no fleet stays
like that. `--schema migrated` has each tenant take 20 migrations between random amounts of growth. One of them rebuilds `accounts`, so
that a table of the posting moves too: otherwise a design that shares by the tables in use would pass without facing the problem.
`pristine` has the same text, and the migrations add no index that the posting writes, so any gap between them is the engine's.

The migrations are the tenant's own SQL, in one transaction. The cluster's own would stay for good in a cluster that was only joined, and
couldn't be spaced by growth. Tenants sleep before they are measured, or the run would pay for the migrations' checkpoints.

## Telling a fault's victims from the rest

A histogram for each second and writer would be exact, but at 1,000 writers, 600 seconds and 20 shards it is 12 million
histograms. Only requests that fail or take 20 ms are filed by writer. The longest wait is then exact. The others' p99
still counts the victims' quick requests, which are a few percent of all when one worker in 300 fails. The scenarios on
one machine, where the victim has most of the tenants, record the two groups apart instead.

## Writing the requests by hand

The generator must send what `@libsql/client` sends, since its batch is 1.5 kB of JSON with three `store_sql` requests and
floats for integers, and parsing that is part of the cost. One test compares the posting with a recording of the real client. Another runs that client against
a recorder, and compares every byte of its reads, batches and transactions, headers included. It writes to its own connections because HTTP libraries resend on a broken one, which an unkeyed posting
must never do.

## An application's traffic

The posting hid where Paddock loses: it has one schema, five statements and no reads. `bench app` replaced the comparison of the posting, the office's mixed run and `bench orm`.
The last also had readers beside one writer, and PostgreSQL at `SERIALIZABLE`, which nothing measures now. [The baseline](app-baseline.md) has the first figures.

### Checking reads while others write

1. **Check only the shape of an answer.** That is what the posting's benchmark did, and a stale or foreign row passes.
2. **Record the history, and search for an order,** as `paddock verify` does. That is far too slow for 70,000 requests a second.
3. **Make most rows a function of the tenant and the row's number, and bound the rest.** Chosen. For each account the generator keeps what was sent, acknowledged and refused, as sums that only grow.
   A balance must lie between what was acknowledged before the read and what was sent before its answer. With nothing under way those are equal.

The weakest check is that of an account's latest lines. Each must belong there, but a wrong amount in a line of the history would pass. At first a stale list passed too.
Now it must have the latest posting that was acknowledged before the read, unless so many others overlapped or followed that posting that they could fill the page.
The first try took the posting whose answer came last. Its test then failed once, since a straggler may lie a whole page back. So it is the one that was made after the most acknowledgements.
PostgreSQL is excused, since each of its connections takes 100 ids at a time, and so its ids don't follow the order of commits.
Tests run the traffic on a plain SQLite file that lies: it drops, repeats, reorders and alters rows, answers for another tenant, and loses commits.

### How uneven

With Zipf's law over 2,000 tenants, the first gets 12% of the traffic. Between zones one tenant commits 59 ORM transactions a second, so the whole cluster would stop at about 1,000 commits, and the benchmark would
measure one write turn. So the largest tenant gets 2%, and the busiest another 3%. That is 70 commits a second for the busiest at half of the peak, and it still decides the commits' p99. `--tenants 1` measures the turn alone.

### A delay without netem

| Option | Why not |
|---|---|
| Sleep in the client, as `bench orm` did | The links between nodes stay quick, and those are what a read's confirmation crosses |
| The relays of `paddock verify` | Each node must advertise another address, so it depends on one release's flags. They sleep on Go's timers, which can be a millisecond late |
| Packets through a TUN device, or a netfilter queue | The nodes need addresses of their own, and the stored ones are all 127.0.0.1 |
| **A network namespace for each zone, and a relay on the other zones' ports** | Chosen, though it needs root. No address changes, so it works for any release and for PostgreSQL |

The relay sleeps on a `timerfd`. Since passing bytes on takes time of its own, it probes itself and shortens the delay until its median round trip is right. The generator's own probe then measured 1.04 to 1.09 ms at the median, and 1.4 to 2.2 at p99,
in quiet runs at half of the peak or less. Flat out it was 1.1 to 1.3 and 2.1 to 7.6. So p99s with zones are somewhat too long, for both systems.
The relay takes 75 to 100 µs for each request flat out and 220 at half, in a process of its own on the generator's cores. It ends TCP connections, so it shows nothing of windows or lost packets.

### Not hobbling PostgreSQL

- **A wrong plan.** At first every old payment named entry 0. The planner concluded that a merge join would stop at once, and the read after each write scanned all of the tenant's entries. `EXPLAIN (GENERIC_PLAN)` of each read found it.
- **Its log** was limited to 3 GB, which suited the posting. Random keys touch far more pages, and each goes into the log whole after a checkpoint. With 1 GB, and two such clusters on one disk, it kept only 3.7 and 5.3 of 8 cores busy. The log may now grow to 32 GB.
- **Tracing comments** defeat its prepared statements too. They are on a third of the transactions and on no reads, since comments on reads would cost it more than Paddock. One run without any, and with 96 connections in place of 192, took 114 µs a request, which is within the others' range.
- **Too few cores for the generator** made it look dearer: with four, a point read took 68 to 81 µs, in a trial beside another cluster. With twelve it takes 43.

### The generator's cost

It should be well under half of what it measures. On the mix against e346665 it is 38% flat out (79 µs a request) and 32% at half of the peak (118 µs), and on the posting 32%.
**Missed: for a point read it is half of Paddock's CPU (50 µs), and it is 60 to 110% of PostgreSQL's on the mix and the point read.** It will pass half of Paddock's as that gets faster.
It has cores of its own, so this adds to no server's figure, but it needs about as many as the servers have.

In a profile of point reads, the kernel's send took 42%, half of that to wake the server. At light load Go's scheduler took a third. Fewer threads were tried, on a busy machine:

| Threads, at 800 commits a second on PostgreSQL | The generator's µs a request | Reads' p50, ms |
|---|---|---|
| 8 | 120 to 130 | 0.41 to 0.54 |
| Following the load, as the proxy's do | 105 to 117 | 0.37 to 0.42 |
| 4 | 115 | 0.40 |
| 2 | 93 | 0.75 |
| 1 | 78 | 0.57, with a p99 of 48 |

What saves much also adds to the waits, so none was kept. An event loop would be cheaper, but PostgreSQL's driver can't run in one, and both systems should meet the same generator.

### What an independent tester (a model) tried

- **By reading,** all of the promised traffic is there. The open loop sends late only beyond 8,192 visits under way, and a wait then still counts from when it was due.
  The proxies' CPU is counted, and so is that of PostgreSQL's standbys and of its processes that have ended.
- **These held at a small size:** `bench fleet app` in three shards with `merge`, the same while a worker was killed, and another run after that.
  So did `bench app` with loads from all three Node.js clients, on a cluster whose last generator was killed under load. `bench overload` ran by each way, though too lightly to be refused.
- **These were fixed:** [a stale list passed](bugs/bench-passes-a-stale-list.md), and Node's check of balances had no test. The overload runs also showed that [a worker sometimes cleared 1 GiB as it started](bugs/worker-clears-its-heap-at-start.md).
- **The tests that `e2e/bench` lost** for the plot, the office's mix and `bench orm` went with their features. But nothing printed `compare`'s table any more, or made concurrent transactions contend for one tenant. One test now does both.
- **Still so:** only shard 0 of a fleet counts the nodes' CPU, so a single shard's own line about CPU misleads. Read `merge`'s.
