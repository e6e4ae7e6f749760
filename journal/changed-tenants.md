# Which tenants changed

## The problem

[A tenant's feed](change-feed.md) is of little use with two million tenants, unless something says which to read. That must miss nothing, even for a consumer that was away for a day.
It should take under a second at p99, add under 3% to the CPU of commits, and have no process that handles every commit.

No one source does both. Heads are durable, but a commit reaches one only at its checkpoint, up to 15 minutes later. Workers know at once, but forget when they die. So the feed has both, and lets notices repeat.

## What makes it complete

Only the chosen option was built. The prices are estimates for 20 million tenants, from [Scale](../docs/scale.md).

| Option | For | Against |
|---|---|---|
| Each store indexes its heads by a sequence number | Its cost follows the changes, and not the tenants | S3 has no such index, so it needs a second mechanism anyway. A cursor must name every store's start. Each publish pays, followed or not |
| A marker in storage for each head, or a journal for each worker | Simple | $12,000 or $26,000 a month on S3, followed or not |
| A time as the cursor, and a listing for each consumer | Stores nothing | It trusts clocks, and an undeleted or restored head may have an old time |
| **A census: one worker lists the heads, and stores when it last saw each change** | One mechanism on both kinds of storage, through the contract that they have. It runs only while someone asks | Its cost and its delay follow the number of tenants |

The census has one entry for each name, and no log, so a cursor never expires and nothing needs trimming. It needn't run while nobody follows, since it compares states.
A first pass over 50,000 tenants on Paddock's stores took 1.7 s, on a loaded machine and with the printing of their names. To read them all again took 0.3 s.

By extrapolation, a pass over two million takes about a minute, and the census then rests for ten. On S3 a listing reads every head, so that pass would take about an hour and cost $0.80.
That delays only the news that a dead worker took with it. Two later changes shorten the delay:

- The census keeps a hash of each head's ETag, and reads only the heads for which the bucket's listing shows another. A later pass over two million is then 4,000 listings, for $0.02. They go one after another, so by estimate it still takes a quarter of an hour.
- While it rests, it calls the roll of the workers' ledgers every 5 s, and starts a pass if one is new or silent. To copy each ledger to a second worker would need no pass. It wasn't built: the copies would have to stay hidden until their owner died, or each notice would come twice.

## What makes it quick

Each worker keeps a ledger of the last state of each tenant that changed there. Commits do nothing for it: when a consumer asks, the worker compares the end of each open tenant's log with what it last told, and [tells what is committed](bugs/notice-names-commit-that-disappears.md).
Creations and deletions are noted where they all pass, as their heads are published. A new writer tells of every tenant that it inherits, so a failover loses nothing.

The first plan was a dirty set for each subscriber, with consumers dividing the workers. Then a cursor is tied to a connection, and a tenant that moves goes to another consumer. Consumers now divide the names, and the workers keep nothing for them.
The cost is that each part asks every worker four times a second, so 100 parts and 1,000 workers make 400 calls a second at each worker.

A cursor with a place for each worker wouldn't fit in a URL. So it has one stamp, to which each worker that is asked raises its own clock, and exceptions for up to 32 workers that didn't answer.
A wrong clock can then repeat a notice, or after a restart leave one to the census.

## What it costs

`BenchmarkFeeds` sends 5,000 postings a second to 1,000 tenants, on 12 cores with the load, and follows the feed in every other period of 4 s.

| Run | The servers' CPU, unfollowed | Followed | Delay, p50 | p99 |
|---|---|---|---|---|
| 1 | 2.29 cores | +0.2% | 130 ms | 254 ms |
| 2 | 2.29 | −0.3% | 131 ms | 255 ms |
| 3 | 2.13 | +2.3% | 130 ms | 253 ms |

The delay is the 250 ms between polls. Coalescing only halved the stream, to 2,600 notices a second, which is why consumers must be able to divide it.
The figures leave out a consumer's reading of the rows, and no large cluster was tried.

The first census finds every tenant new, and only a clock could tell which of them changed before a consumer came. So `now` skips what the census has, after waiting up to 2 s for a pass, and tells whatever it finds later.
To skip a whole pass while the feed is already running could swallow a dead worker's news.
