# Shorter write turns

[Loans](loans.md) missed all three of their goals. This entry traces a transaction, sets each step beside its floor, and says what was changed and what wasn't.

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
| Callers tell zones by the shortest round trip of 10 to 20 s | Not timed alone. The old estimate rose with load, and then sent a lent transaction past its borrower, which took 11 ms for that turn. With equal trips everywhere, it had made 28,000 offers in five minutes |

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

## Copies that nobody used

On 12 separate workers with 40,000 tenants, standbys dropped 16,300 copies for memory, and three offers in four found none. Every first standby built a copy after 10 s.
Copies were built and dropped by how full the page cache was, and a cache that works is full. So the guesses took the room while there was some, and then nothing could be built.

Copies now have [a share of their own](../docs/internals/fine-rules/tenants.md#standbys-copies), a guess needs a tenant that commits, and a drop holds building back for a minute.
The price is that a quiet tenant is taken over cold again, which [took about a quarter longer](standby-copies.md#failing-over) in a stampede. Fetching only the pages that are read would save little, since a file of up to 1 MB is fetched whole at its first miss.

A file was read from the store that its tenant's name hashes to, which is in another zone two times in three. Reads that no client waits for now go to a store in the reader's zone.
Just after 400 tenants had woken, that took the bytes between zones from 60,100 a commit to 21,800, in one run each. It costs that store a read of its disk, since only the other has the file cached.

## Wrong guesses

- **That the trips within a zone were mostly our code.** Seven tenths of each was the waking of cores.
- **That the shortest round trip could keep the threshold of the usual one.** Under load, the benchmark's relay shortens its delay to hold the median, and for a while almost nothing was lent. Only the count of borrowed requests showed it.
