# ORMs' transactions

## The problem

Prisma, Drizzle and Kysely send a statement a round trip. On separate machines one tenant committed 36 to 52 such transactions a
second, and hot tenants need 500. Three things added up:

1. Each statement waited for a standby's confirmation while its transaction held the write turn.
2. A transaction under plain `BEGIN` took the turn at its first read, in case it wrote later. Fifty that only read ran one at a time,
   and a writer beside them made one commit a second.
3. Even with nothing but the client's own round trips in it, a turn of five lasts 10 ms. No tuning gets past 100 a second.

`paddock bench orm` reproduces all three.

## What each change gained

Four virtual machines of 4 cores, as in [past-runs.md](past-runs.md#orms-transactions): three rounds in turn, the third on a much
noisier host. Each row isolates one change, since each applies to a different way of beginning. Transactions a second:

| Change | Load | Before, via any | After | Before, via writer | After |
|---|---|---|---|---|---|
| A snapshot is proved once | `BEGIN IMMEDIATE`, 20 clients | 33, 27, 24 | 36, 38, 25 | 52, 29, 39 | 61, 53, 58 |
| Readers are guessed | 50 readers under `BEGIN` | 68, 58, 37 | 2,507, 2,599, 1,244 | 72, 68, 42 | 3,323, 2,669, 3,584 |
| | One writer beside them | 1, 1, 1 | 31, 32, 16 | 1, 1, 1 | 41, 33, 43 |
| `BEGIN CONCURRENT` | 20 clients | | 443, 586, 234 | | 1,113, 1,010, 1,001 |

The first gains least, and through any worker it is within the noise: the client's own round trips, with their extra hop, were most of the turn already.
One earlier run, while other machines were starting, had the new build at 26 via any and the old at 31. The readers' figures include the first change.
The lone writer is bound by its own six round trips, as on PostgreSQL. The posting's cost in the engine didn't change: 23 to 30 µs against 30 to 33, four runs each.

PostgreSQL's `SERIALIZABLE` met 23 to 50% conflicts, since the transactions add to the same 50 accounts. Here such an update conflicts with nothing.

## Proving a snapshot once

This was [taken back](bugs/replaced-writer-serves-reads.md): it broke three promises.

C5 asks for proof of the lease after each request arrives. But a transaction reads one snapshot, so it is enough that the snapshot was
current when the request that took it arrived (C7). The model agreed, since it asked only whether the rows were stale.

| Option | Outcome |
|---|---|
| Prove it at `BEGIN` | Wrong for a deferred one, which takes its snapshot later: the model finds a stale read in 9 steps |
| The tenant's layer tells the engine when a proof has arrived | Not needed. The next request carries a baton that only a proved answer can have delivered, so the engine notes the proof as it answers. **Chosen** |
| Answer `BEGIN IMMEDIATE` with no proof at all | A replaced writer would accept a revoked token and show an old txid, to save one wait in six |
| Let any later commit prove the lease | A `BEGIN IMMEDIATE` that queued for the turn has seen several, so it needs no wait of its own. **Chosen**, but the very next record doesn't count: it may have reached the standby before the request read the last txid. The model finds that one too |

Later answers had carried the tenant's latest txid, and on a busy tenant that is never committed yet, so they would have gone on
waiting. They now wait for the snapshot's txid, and carry the highest that any answer has waited for.

One wait is left inside the turn. A first statement that shows data must wait for the commit before it (C4).

The price is in the promises: a writer that has been replaced can go on answering a transaction from its old snapshot, until it finds out.
The checker now holds those answers to the time of the snapshot.

## One mechanism: catching up

A transaction that isn't writing in the turn keeps a transcript: its statements, and a hash of what the client saw of each. To catch
up, it takes the turn, runs them again on the latest pages, and compares. From there on it is an ordinary transaction, so its `COMMIT`,
its receipt and its failures are the ordinary ones. That serves a concurrent `COMMIT`, a concurrent transaction that meets
DDL or grows large, and a deferred transaction that writes after all.

| How to validate | Why not, or why |
|---|---|
| By pages, as SQLite's own `BEGIN CONCURRENT` | Every insert touches the table's last page and `sqlite_sequence`, and 50 accounts share one page. Nearly all of the benchmark's transactions would conflict |
| By rows and ranges, with a changeset to apply | Needs read sets from inside the b-tree, and triggers and constraints checked afresh. `balance = balance + ?` would conflict |
| Run it again, and compare what the client saw | Twice the SQL, which is small beside six round trips. No false conflicts, and it needs nothing of SQLite but hooks for chance. **Chosen** |

Only the last was built. The first two fail on the benchmark's transaction by construction.

## New rowids

Every insert's answer has its rowid, and the client uses it in the next statement. On their snapshots, all transactions would get the
same one, and all but the first would conflict. So the tenant hands out distinct rowids, and a hook in `OP_NewRowid` gives the second run
the same ones. The time and the seed of `random()` are kept for each statement likewise.

Rowids can then commit out of order, and that hid a way to ruin books without any visible difference. Take
`INSERT INTO lines VALUES ((SELECT max(id) FROM entries), ...)`, which is right in SQLite. Run again after a higher entry has
committed, it books the line on the other's entry, and the client sees the same count and rowid.

| Option | Outcome |
|---|---|
| Commit in the order of rowids | Exactly SQLite's behaviour. But two transactions are often in one order in `payments` and the other in `lines`, and one slow client would hold up or doom the rest |
| Refuse any write that scans a table with such a rowid | Deleting an invoice's lines and inserting them again would conflict with every other invoice |
| Compare what a write with a `SELECT` in it wrote, if a rowid is out of order | Conflicts only if the subquery really decided otherwise. **Chosen** |

The first version missed that a transaction may catch up early, and run such a statement only afterwards, with no first run to
compare. That is now a conflict. Comparing also missed [queries there, and ranges below one's own id](bugs/hot-select-reads-anothers-rowid.md), so hooks now watch how a statement moves through the b-trees.
What stays is what PostgreSQL's sequences have: gaps, and readers who can't take the highest id for the latest.

## Guessing readers

A deferred transaction is judged by the shape of its first query. Four in a row that only read make it a reader. One write
takes 256 to forget, so an application whose transactions sometimes write keeps queueing as before. Catching up makes a wrong guess
cheap: it fails only if what it read has changed, where SQLite fails it after any commit at all.

## Real ORMs

Drizzle 0.45, Kysely 0.28 and Prisma 7.10 each ran 300 transactions from 20 clients, with the tenant's setting and without, on one busy machine. Each
read and wrote its own account, inserted a payment with two lines, and added to one shared account. The books were right in every run.

| | Conflicts | Time, as a share of that without the setting |
|---|---|---|
| Drizzle, Kysely, and Prisma with `updateMany` | 0 | 0.3 to 0.5 |
| Prisma with `update`, at first | 3,350 | 4.5 |
| The same, with hot statements taking the turn | 19 | 0.5 |

The wrong guess was that a blind update is blind. Prisma's `update` returns the row, so the client has seen the balance. Optimism
then collapses, as each round has one winner. But running a transaction again tells which statement differed, so the tenant can learn it, and
take the turn just before that one. It holds the turn for one round trip there, where it would have for five. This goes with the setting only:
those applications asked for the turn in the first place, and an explicit `BEGIN CONCURRENT` promises not to hold it.

Prisma's adapter also holds a mutex for the length of a transaction, so one `PrismaClient` gains nothing.

## Checks

`paddock verify` runs concurrent transactions among its other ops. Those that read the book must commit exactly where they read it. Blind
ones insert a slip, whose trigger appends the mark, and write back the rowid, random number and time that they were told, which must
be what was stored. With the comparison switched off (`--off conflicts`) the checker fails the run.

A property test found that a concurrent transaction whose DDL failed had caught up, written nothing, and so given the turn back, with no
transcript left: its next write could get `SQLITE_BUSY`. It now keeps the turn.
