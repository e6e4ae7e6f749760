# A tenant's change feed

## The problem

An application couldn't learn what had changed in a tenant, so it couldn't keep a search index or send a webhook. When a model tried Paddock as a bookkeeping company would, this was its first reason not to adopt it.
Embedded replicas and a continuous backup need the same thing underneath: the tenant's commits, in order, and only those that are committed.

## Where the rows come from

Both ways were prototyped on the real engine, and compared with plain SQL over 9,644 random records.

| For each posting of five rows | SQLite's pre-update hook | Comparing pages |
|---|---|---|
| CPU on the commit's path | 1 to 3.5 µs more | None |
| Log bytes, beside the change's 302 | 274 more | None |
| CPU when someone asks | Not measured | 10 to 13 µs |
| Records with a wrong result | 923 | 0 |

The hook misses `CREATE TABLE AS` and the rowids that `VACUUM` renumbers, and never hears what `OR FAIL` undoes. It can't see a restore, or history from before it existed. So rows are derived from pages.

The prototype gathered all of a commit's cells, and paired those of `WITHOUT ROWID` tables in a map. That can't bear a 1 GB transaction. The product walks both trees side by side in order of key, which needs SQLite's three collations, and holds two rows.
An update of 1.2 million rows in 1 GB gave 3 GB of events in 6 s, and 9 s without rowids. The heap grew by 34 and 52 MB, which includes the worker's bounded caches.

It is slower than the prototype: 51 to 76 µs for a posting, in six runs on a shared machine (`BenchmarkPostings`). That includes what the prototype left out, which is the checksum of each step, pages that are copied from the shared cache, and JSON.
At first a fifth of its profile was a replay's prefetching of pages that it already held, which started goroutines at every step.

SQLite overwrites a long row in place, and may leave its cell as it was. To find the row of such a page takes a read of every table. Three cheaper explanations come first: the page doesn't begin like one of a chain,
it was free, or it belongs to a leaf that changed anyway. The first of those also makes it needless to follow indexes, as the prototype did.

## Where the reader runs

| Option | Verdict |
|---|---|
| At the writer, which has the pages in memory | A follower would wake the tenant or keep it awake, take a hot writer's CPU, and start again at each move |
| Checkpoint, and then read storage, as forks do | A checkpoint for each poll |
| **On any worker: storage up to the checkpoint, and the writer's log after it** | Chosen. The writer only copies records, and its answer leaves by the same exit as every other (C4, C5) |

Waiting is kept apart from reading. A wait at the writer isn't a request, so it holds no place, and doesn't keep the tenant awake. A commit pays one atomic load for it.
When that writer stops, the reader gives it a second to publish a cold head, since asking for the tenant at once would wake it again after every sleep.

At first each follower read a cold tenant's head every 400 ms, which on S3 is 6.5 million reads a month. Now it waits at the tenant's home, which would open it, and reads the head only every 2 s, in case another worker has.
A worker's followers that wait at the same point also share one wait. With 2,400 followers of one cold tenant, the two together took the workers from 0.58 cores to 0.09, and the stores from 0.55 to 0.03. An idle cluster used 0.05 and 0.03.
That was one run of each, on a crowded machine, and the two changes weren't measured apart.

Sharing did nothing measurable for a hot tenant, since each follower still derives its own rows. At 200 commits a second, 300 followers took 1.5 cores and kept up. With 2,400 they fell 10 s behind, and no write failed.

## The cursor

Txids are used again after a cluster is restored, so a cursor needs a hash. The plan was the log's chained hash. But that covers receipts, which history leaves out, so it can't be worked out for any txid between two checkpoints.
The cursor has the checksum of the whole database instead, which every change and checkpoint already holds. It needs no new format, and proves what a consumer relies on, which is that the content is the same.
It also lets a cursor outlive expired records that changed nothing.
That [wasn't enough](bugs/feed-takes-another-history-for-its-own.md) for a consumer of the commits themselves, so the cursor now has the time of the last one too.

`after=0` fails for any tenant that is older than the retention. So an order to start afresh needs somewhere to start: a snapshot, which is the same comparison against no content.

## Changes of schema

Dropping a column that exists only as a default changes no stored row, and neither does renaming one. So a table goes on only if its old columns, defaults and key are unchanged, and is otherwise dropped and sent again.
To do that for `ADD COLUMN` too would be simpler, but one migration would then send every tenant's table again. SQLite itself is asked for columns and defaults, once for each distinct definition.

## What the tests can see

200 seeds of the property test apply the feed to plain SQLite, through four page sizes, restores, uploaded changes and checkpoints, and found nothing. So parts were removed to see whether its usual 12 seeds notice.
They failed without the tracing of chains, and without either way of keeping that up. They didn't notice a missing `NOCASE`, or a reader that stayed on an expired checkpoint, until a check was added for each.

`paddock verify` compares the feed with the txid of each read and write. It once failed 2,713 times because answers over WebSocket name no txid, and it took theirs for 0. They were then left out.
An independent tester (a model) judged that right as to txids, which the other check of txids also skips, but wider than needed. What such an answer saw must now be a state that the feed has.

## What an independent tester tried

These held on real clusters:

- JavaScript followed both feeds, directly and through the proxy, through kills, pauses, moves, sleeps and restarts of the proxy. It had each of 9,185 commits once.
- A commit of 1 GB came in 5 s, and rows of 30 MB came whole. History that expired in the middle of a commit gave `START_AFRESH`.
- Both feeds kept their promises on a flaky S3 server while workers failed. Polls didn't keep a tenant awake.
- Restores across changes of schema came right, and an undeleted tenant took neither an old cursor nor an old token.

These didn't: [another history](bugs/feed-takes-another-history-for-its-own.md), [many feeds on one client or proxy](bugs/feeds-take-the-connections.md), [pages and gateways](bugs/feed-unreachable-from-pages-and-gateways.md),
[a zero's sign](bugs/feed-misses-the-sign-of-zero.md), and [an unsettled head](bugs/one-unsettled-head-stops-the-census.md).
