# Embedded replicas

## The problem

`@libsql/client` with `syncUrl` failed, though the README said that stock clients work. Two protocols matter: libSQL's numbered frames, which nearly all users have, and Turso's pulls, which are its successor.
Both are served from [the feed's reader](change-feed.md), on any worker, so a commit pays nothing. The request's path gained one comparison, for a statement that isn't cached.

Pulls were easy, since a revision is any text, and the feed's cursor serves. A replica of frames stores only two 32-bit numbers, can't skip a generation, and never bootstraps again. Most of what follows is about that.

## What a generation is

All but the last were reasoned about, and not built.

| Option | Verdict |
|---|---|
| One txid | It needs no counting, but costs the client two requests and a checkpoint for each commit |
| 256 txids | A slow tenant's generation outlives the retention, and then nobody can count its frames, even for a replica that never paused |
| Ten minutes of commit time | It trusts clocks, and fails with a short retention |
| Checkpoints, subdivided by txids | A checkpoint that is published late renumbers generations that replicas have entered |
| **A checkpoint** | Chosen. Its price is that a new replica fetches each commit since the last one |

The first guess was that generations then follow each other cleanly. They overlap, because a checkpoint is published after its txid, and replicas are sent later commits meanwhile.
Such a replica gets those commits again in the next generation, over its later content, and is damaged until it has them all. So each answer runs to the end of its generation, as one transaction.

That is enough if each checkpoint is published before the next is cut. An abandoned sleep broke this, and so did a takeover that ran out of memory.
Marking such checkpoints in the catalog was worked through, and dropped: it moves the race without closing it. They are now [kept out of the history](bugs/early-checkpoints-take-replicas-back.md).

**A wrong guess that tests caught.** One transaction for many commits repeats pages, and SQLite then overwrites the earlier frame in its log. The client's count and its log drifted apart.
After a crash before it had saved its count, it failed for ever with `WalConflict`. An offline client believed that it had nothing to push, and reported success.
Now a frame whose page comes again keeps its bytes, and gets a page number beyond any database, which SQLite ignores. A second reader runs ahead to find those.

## Telling histories apart

After `accept-loss`, a new commit with as many frames as a lost one made the real client sync with no error, and keep the lost row. Two numbers have no room for a checksum.
So a tenant's first generation is a hash of its id, the cluster's id, the snapshot that the cluster came from, and a mark in the cluster record that each accepted loss changes. That restarts some replicas needlessly, but only after a disaster.
A store that is restarted with `--accept-loss=CODE` can't write the record, so [workers ask the stores](bugs/replicas-keep-rows-that-stores-lost.md).
An old copy of storage needs no command before it serves, so [workers that can't vouch for storage begin an era themselves](bugs/replicas-keep-rows-that-an-old-copy-lacks.md).

## Scrubbing increments

A replica gets scrubbed pages, so the log's list of changed pages isn't enough. SQLite may reuse a free page, or more of an overflow page, with the bytes that it left there, where the replica has zeros.
Comparing two scrubbed files would read the whole tenant twice for each sync. `sqlitefile.Tracker` instead adds the pages that left the freelist, and the ends of chains with a new cell or link.
It leaves out pages that became free, or dropping a table of 1 GB would send 1 GB of zeros.

To scrub a chain's end takes its cell. For a row that was overwritten in place, the search spreads outward from the page. At worst that reads the whole tenant, once for each follower and row.

400 seeds of the property test found nothing, so five rules were removed in turn. Its usual 12 seeds noticed only one. Each of the other four now has a case that was built for it.

## Pushes

Turso's push carries on after a step has failed, so refusing any statement inside it would commit the rest. It is stopped at the query before it. There is no switch to allow pushes, since no use of them is safe for a ledger.

## libSQL's probe

After any failure of `/info` but a 401, libSQL turns to gRPC and tells its user to delete the database. Holding the call through a failover wasn't enough: a test met it through a proxy that had lost its only worker.
So workers and the proxy answer it with a generation that is nobody's, and the next call gives the reason.

## Speed

[The manual](../docs/performance.md#embedded-replicas) has the figures. A small sync doesn't depend on the tenant's size.
Beside back-to-back copies of a 1 GB tenant, other tenants' writes at 400 a second had a p99 of 7 to 28 ms in nine rounds, and 6 to 83 ms in the rounds between, with no copy. The shared disk made most of that spread. In the two quietest pairs, it rose from 5.5 and 6.9 ms to 6.8 and 8.6.

**A miss.** libSQL asks until it is told that there is nothing, so at 1,000 commits a second a sync took up to 2.2 s. The server can't tell a sync's second call from a new sync's first, which must see every commit.
Going by the connection is wrong behind a proxy. An uncommitted last frame would mark the second call, but a client that saved that count would then be told for ever that it was up to date. Neither was built.

## Oddities of the clients

In `@tursodatabase/sync` 0.7.1, reads stopped showing later pulls after `SELECT * FROM pragma_integrity_check`. In 0.7.2, a tenant with `using fts5` in lower case didn't open at all.
Turso runs a script on its own file if the first statement is a `SELECT`, and reports the writes in it as done. [The lock that stops libSQL](bugs/libsql-replicas-write-to-themselves.md) is of no use there, since Turso keeps tables of its own in that file.

### Turso's local writes

A later trial of 0.7.1 and 0.7.2, with `remoteWritesExperimental`, found that this goes further than the manual had said.

| Tried | Result |
|---|---|
| `batch()`, or a script that begins with `SELECT`. In 0.7.1, also one that begins with `EXPLAIN` or `PRAGMA foreign_keys=ON` | The writes stayed local, and the client's source shows that it sends nothing |
| A debit by `exec`, and its credit by `batch()`, in one transaction | The tenant committed the debit alone |
| A pull after a local write | The request had only the revision, as always, so the server can't notice then either |
| The tenant then changed that row, and added one with the local row's id | The replica went on showing its own two rows, after pulls and a checkpoint |
| `push()` | It was refused, and the tenant was unchanged |
| `PRAGMA query_only = 1` | Each local write failed, and pulls still worked. Prepared writes fail too, since the client prepares them on its file first |

So no local row reaches the tenant by itself, but half a transaction can, and so can whatever an application computes from the replica's wrong rows.
The manual therefore no longer recommends that option. Its example sets the PRAGMA, and leaves writes to an ordinary client.

## What a tester found

An independent tester (a model) ran the real clients through the proxy, on a machine that was heavily loaded. Beside the bugs that are linked above, and [the sync that never ends](bugs/libsql-sync-of-busy-tenant-never-ends.md), it found one waste.

A worker counted a generation's frames from its start for every replica that had no follower parked. 1,000 syncs of one commit, 1,000 commits into a generation, took 31 to 33 s of the workers' CPU.
A worker now remembers the txids of frames, and fetches no records before it has admitted the caller. Together, those two brought that to 2.8 s.

These held:

| Tried | Result |
|---|---|
| Six replicas under writes and `VACUUM`, with a checkpoint every 300 ms, sleeps, moves, pauses and kills. For two of them a fifth of the calls failed | In four runs, one with a retention of 1 s, about 10,000 states passed `integrity_check`, and none differed from the tenant's digest at its commit. None went back, or lacked an acknowledged commit after a sync |
| Deleted rows in indexes, `WITHOUT ROWID` tables and overflow chains | No replica's file had one |
| A write whose answer was cut off, or replaced by a 502 or a 503 | Neither client sent it again |
| Failing batches, transactions that a sleep ended, `ATTACH` and writes to the schema's table | Nothing was half applied, and no guard was passed |
| A revocation during a download of 50 MB | The sync failed, and the replica stayed as it was |
| 20 clients that stopped reading | None held a stream of a worker after about 90 s, and others were served meanwhile |
| 3,000 waiting pulls of one tenant, on four workers | All had the next commit within 0.7 s |
| Pages of 1,024 and 8,192 bytes, from a mock server | Turso refused them, both whole and in pieces of 4,096. libSQL's size is a constant in its source |
| `go-libsql` | It opened, wrote, and read its writes |
