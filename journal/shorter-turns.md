# Shorter write turns

[Loans](loans.md) missed all three of their goals. This entry traces a transaction, sets each step beside its floor, and says what was changed and what wasn't.
**A contended turn is a quarter shorter, but all three goals are still missed.**

| With zones 1 ms apart, callers in any zone, at 2,000 commits a second | Release 0.5.0, on an earlier day | Now | PostgreSQL 18 | Goal |
|---|---|---|---|---|
| An ORM transaction's p50 and p99, ms | 19.5 and 36 | 14.6 and 29 | 13.1 and 19.7 | Half of PostgreSQL's |
| A one-request commit's p99 | 15.6 | 13.8 | 7.0 | Below PostgreSQL's |
| A hot tenant's transactions, of 250 a second beside 250 postings | 87 | 164 | All, at a p99 of 16 ms | All, at 25 ms |

Those are the medians of [three runs](#the-designs-compared). At that load the servers' 8 cores are three quarters full, and a trip within a zone takes 0.87 ms, mostly in waits for a core. So the first two rows now depend on the CPU for a request, and not on the protocol.

## Where the time goes

A scratch build noted the time at 25 points in the generator, the proxies and the workers. These are medians in µs, from an idle virtual machine with 32 cores, of which the servers had 8. Zones were 1 ms apart, and an fsync took 430.

| A lent transaction on a quiet tenant | Before | Floor | What the rest is |
|---|---|---|---|
| The first request: to the borrower, and back to the client | 380 | 100 | Four wakes of sleeping cores |
| Its trip to the writer and back, and its SQL | 1,390 | 1,050 | Two wakes, and cold caches |
| Each of six statements | 400 | 110 | Four wakes of 65 to 70 each. The SQL takes 60 |
| The `COMMIT`: to the borrower, and back to the client | 325 | 100 | |
| Its trip to the writer and back | 1,250 | 1,000 | |
| The transcript's second run, and the record | 330 | 60 | |
| The fsyncs | 930 | 430 | **The borrower's began only after the writer's** |
| All of it, with the client's own work and the means' excess | 8,130 | 3,400 | |

A contended tenant's turn lasts from one `COMMIT`'s arrival to the next:

| | Before | Now | Floor |
|---|---|---|---|
| Seven trips within the zone | 2,900 | 1,600 to 2,100 | 800 |
| Two crossings | 1,280 | 1,280 | 1,000 |
| The last commit's fsync | 450 | 450 | 430 |
| The transcript, for two transactions in three, the commit and the next `BEGIN` | 390 | 390 | 100 |
| With one posting for each transaction: its SQL, and a second fsync | 300 to 500 | 300 to 500 | 100 |

**No order of zones changes the two crossings.** A transaction at a borrower takes one to bring its `COMMIT`, and the next takes one to hear that this is on two disks. One at the writer needs none for the first, and the next at the writer needs two for the second.
The next transaction may not be shown the last one's commit before that (C4), and its first insert shows it, by its rowid.

So an exclusive turn can't be shorter than about 2.4 ms here, with a client that takes no time. A p99 of 25 ms at 250 random arrivals a second needs 3 ms. An ORM that takes 0.2 ms between its statements is beyond that at any speed of ours.

## What was changed

| Change | By itself |
|---|---|
| **While others queue for the turn, its worker and proxy poll** for 0.6 ms after each answer. The baton has a sign for that, so it passes any way that an answer takes | A trip within the zone fell from 500 µs to 390 with the worker polling, and to 210 with both, on a crowded machine. One tenant went from 140 transactions a second to 147 and 182 |
| **A forwarded commit's two fsyncs always overlap.** A quiet writer used to send the record with the answer, [to save a packet](packets.md) | The wait at the borrower fell from 450 µs to 30, for two transactions in three on a quiet worker. A mechanism went |
| A copy takes records as they arrive while a loan is on its way, and so during their fsync | Not timed alone. In one trace, a loan had waited 650 µs for thirteen records |
| Callers tell zones by the shortest round trip of a connection | Not timed alone. The old estimate rose with load, and then sent a lent transaction past its borrower, which took 11 ms for that turn. With equal trips everywhere, it had made 28,000 offers in five minutes |
| A standby makes no offer while it is overloaded, or after most of its loans were recalled | Not timed. With the shortest trip of only the last 10 to 20 s, an overloaded fleet with equal trips still made 32,000 offers in 25 s, and four loans in five were recalled |

The first three together were timed on the idle machine, in turn with the build before:

| One tenant | Before | After |
|---|---|---|
| Transactions a second, from 16 clients | 179, 192, 179 | 235, 221, 252 |
| Their p99 in ms at 150 a second, beside 150 postings and their reads | 79, 54, 91 | 20, 20, 18 |
| Its reads' p99 then | 3.7, 3.5, 3.7 | 4.7, 4.7, 4.5 |
| CPU µs for a request then | 474, 458, 476 | 578, 573, 488 |

Polling costs up to a core in each of two processes, and only while a tenant is contended. For every transaction it would take 1.3 ms off the median, and add about 2.4 ms of CPU to a commit's 3, so it isn't used for that.

## What was not

| Idea | Could save, of a turn | Why not |
|---|---|---|
| Hand the turn on before the commit is durable | | It already is. Only the answer waits |
| Keep the turn in a zone, or serve zones in batches | Nothing | The crossings stay, as above |
| Pass the turn from borrower to borrower, with the first one's fsync as the second copy | One crossing and the transcript: 0.8 ms | Any member would then append, which is another protocol. Postings must still reach the writer between two turns |
| Have the borrower's fsync make a `COMMIT` cost one crossing | | It already does: one trip there and back, with both fsyncs inside it |
| Answer `BEGIN` with no crossing | | It must be a lock, and be confirmed with no clock |
| Run postings while the turn is lent | 0.3 to 0.5 ms | That is [overtaking](write-turn.md#overtaking-the-holder) |
| One fsync for a commit and the postings behind it | About 0.1 ms, by the traces | The second fsync is real, but the postings' SQL takes up most of the first |
| Send each step ahead to the writer | 0.2 ms | Six more packets, and a rule for partial transcripts |
| Answer the next transaction's first reads early, if they touch no page of the last commit | 0.5 to 0.8 ms | The engine would have to know each answer's pages, cached ones too, and `Paddock-Txid` would name two states in one transaction. It is the largest that is left |

None of these was built, so their figures are estimates.

## The designs, compared

One build ran the same traffic with loans, with a proxy that never asks for one, and with concurrent transactions. The second leaves locality and read leases at the writer.
Two clusters ran at a time, each on 16 of an idle machine's 32 cores, and shared its disk. Each cell has all three runs, which measured 2 to 6 s each. All books were right.

```sh
paddock bench app --cores 8 --zones 1ms --large-mb 2 --tenants 1000 --warmup 15s mix@2000
paddock bench app --cores 8 --zones 1ms --large-mb 2 --tenants 1 --clients 16 orm mix@500   # and with --numbered
```

| | Loans | Locality alone | Concurrent | PostgreSQL 18 |
|---|---|---|---|---|
| **At 2,000 a second:** a transaction's p50, ms | 17.2, 14.3, 14.6 | 18.4, 17.4, 17.9 | 20.7, 22.8, 20.7 | 13.1, 12.7, 13.3 |
| Its p99 | 82, 29, 28 | 40, 36, 40 | 36, 46, 34 | 20, 19, 20 |
| A one-request commit's p99 | 28, 13, 14 | 18, 16, 18 | 11, 15, 9.3 | 7.0, 6.5, 7.0 |
| A read's p99 | 16, 6.8, 6.5 | 6.2, 6.0, 6.1 | 6.7, 9.6, 6.1 | 3.3, 2.9, 3.4 |
| CPU µs for a request | 293, 282, 285 | 270, 268, 267 | 277, 275, 278 | 202, 201, 206 |
| **One tenant:** transactions a second | 247, 247, 243 | 116, 117, 110 | 997, 959, 976 | 1,443, 1,489, 1,476 |
| With a gapless number each | 227, 236, 232 | 102, 104, 100 | 131, 130, 126 | 130, 136, 129 |
| Of 250, beside 250 postings | 165, 164, 158 | 90, 89, 91 | All | All |
| Their p99, ms | A queue grows | A queue grows | 30, 30, 25 | 15, 16, 16 |

The host held the cores back most in the first run with loans, which has that column's worst figures. With locality alone, three requests failed in one of the overloaded runs.

**Loans stay the default.** They have the best transactions at this load, and twice the rate on one tenant, for 6% more CPU and a tenth more on reads' p99. Concurrent transactions stay for clients that retry, since only they carry the hot tenant.
Locality does nothing for this traffic, and stays for [callers that keep to a zone](locality.md). The earlier comparison in which it equalled loans had put every caller in the writer's zone, which is other traffic. So none of the three became needless.

## Copies that nobody used

On 12 separate workers with 40,000 tenants, standbys dropped 16,300 copies for memory, and three offers in four found none. Every first standby built a copy after 10 s.
Copies were built and dropped by how full the page cache was, and a cache that works is full. So the guesses took the room while there was some, and then nothing could be built.

Copies now have [a share of their own](../docs/internals/architecture.md#standbys-copies), a guess needs a tenant that commits, and a drop holds building back for a minute.
The price is that a quiet tenant is taken over cold again, which [took about a quarter longer](standby-copies.md#failing-over) in a stampede. Fetching only the pages that are read would save little, since a file of up to 1 MB is fetched whole at its first miss.

A file was read from the store that its tenant's name hashes to, which is in another zone two times in three. Reads that no client waits for now go to a store in the reader's zone.
Just after 400 tenants had woken, that took the bytes between zones from 60,100 a commit to 21,800, in one run each. It costs that store a read of its disk, since only the other has the file cached.

## Wrong guesses

- **That the trips within a zone were mostly our code.** Seven tenths of each was the waking of cores.
- **That the shortest round trip could keep the threshold of the usual one.** Under load, the benchmark's relay shortens its delay to hold the median, and for a while almost nothing was lent. Only the count of borrowed requests showed it.
