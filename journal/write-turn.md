# The write turn: where its time goes, and who may pass

**Concurrent transactions now meet both of their goals, and flat out a one-request commit's p99 fell from 1.4 s to 40 ms. The default's goals are still missed.**
At about half of the peak, commits take 17 ms at the p99 where we wanted 10, and ORM transactions 38 for 25. One tenant makes 90 of those a second, for 118.
Letting commits overtake the turn's holder came close to the first goal, but it can lose data, so it is only in the history.

## The problem

An ORM's transaction holds its tenant's write turn for seven round trips, and [that wait sets the p99 of both kinds of commit](confirming-reads.md#what-is-left).
Concurrent transactions don't hold the turn, and yet their p99 was 34 ms at only 500 a second.

## Where the time of one turn goes

A scratch build noted the time at eight points in the generator, the proxy and the worker. One tenant had 64 clients, and the zones were 1 ms apart. These are the medians of one run. In the other runs the whole took 1,330 to 1,490 µs.

| Part of one statement's round trip | µs |
|---|---|
| The distance, to the writer or else to the standby that confirms its lease, with the sockets at both ends | 1,110 |
| From the client to the proxy, and back | 125 |
| The writer's work | 70 |
| The client's own work, and the proxy's after the answer | 25 |
| The whole round trip | 1,385 |

The hand-over is the seventh round trip, and took 2.9 ms. The next transaction's first statement has already run 0.2 ms after the commit. But its answer may show that commit, and so waits for two fsyncs (C4), of 0.6 ms each on that disk.
With the distance and one fsync alone, a tenant could make 119 transactions a second. With the rest of the table it could make 97. So the goal of 118 leaves next to no time for the client, the proxy and the writer.

The trace and the code showed three waits that no rule asks for.

1. **Each statement of a transaction waited for the tenant's latest commit,** though it reads only its snapshot. On a busy tenant one commit is always under way. `model/snapshot.go` had never asked for that wait.
   Outside the turn, an answer now rests on its snapshot, and on the last record that isn't a client's own commit, since that may have changed the settings. A conflict is found in the turn, and still waits for its cause.
2. **A proxy took a far writer for a near one, and so didn't use R5.** Its estimate of the distance began at zero, and rose by a sixteenth of the error with each sample. A worker that is only a writer is sampled once a second. The first sample now counts in full.
3. **Once R5 was used, a hand-over could stall for 5 ms.** The commit's record went at once to the standby near its own proxy. The next transaction's proxy might wait at the other standby, whose copy was waiting for a packet to share.
   A forwarded answer brings that packet itself, but one for a proxy doesn't. The writer now hurries that standby.

## The order of the queue

A commit in one request needs the turn for 0.1 ms, and waited for every transaction ahead of it. It now passes those that haven't begun. None of them has had an answer from the database, so either order is one that SQLite could have chosen.

| Option | Why, or why not |
|---|---|
| Small commits always go first | Enough of them would starve every transaction |
| Each transaction may be passed a fixed number of times | A small request may still run for long, and one far back in the queue would soon block all passing |
| **Passing requests get half as much time as those that came in order** | A transaction waits at most half as long again, plus one request, whatever the others' SQL is |

Only the last was built. A transaction that has already read isn't passed, since that could give it a conflict.

## What each change gains

An idle machine with 32 cores ran one build with parts switched off, in turn, three times each. Each cell is the median and the range. No request failed, and all books were correct.
This machine was slower than [the last one](confirming-reads.md#what-each-rule-gains), which had 17 and 32 ms where the first column has 20 and 40.

```sh
run="taskset -c 0-19 paddock bench app --cores 8 --dir /var/tmp --zones 1ms"
$run --tenants 1000 --large-mb 10 --warmup 1500ms --duration 5s mix mix@1600
$run --tenants 1 --large-mb 5 --clients 64 --warmup 2s --duration 3s orm
$run --tenants 1 --large-mb 5 --clients 64 --warmup 1s --duration 2s --concurrent orm orm@500
```

| The mix | Before | Without the three waits | **And with the new order** | And with overtaking | Goal |
|---|---|---|---|---|---|
| **Flat out:** commits a second | 2,803 (2,538 to 2,816) | 2,833 (2,746 to 2,921) | 2,985 (2,953 to 3,067) | 2,903 (1,948 to 3,009) | |
| Reads' p99, ms | 8.1 (7.4 to 8.5) | 7.9 (7.6 to 8.5) | 10 (9.1 to 10.5) | 11 (10 to 17) | |
| One-request commits' | 1,425 (1,425 to 1,573) | 1,376 (1,343 to 1,475) | 40 (36 to 40) | 33 (29 to 48) | |
| ORM transactions' | 1,442 (1,442 to 1,622) | 1,393 (1,343 to 1,491) | 2,327 (2,327 to 2,392) | 2,359 (2,359 to 3,670) | |
| **At 1,600 a second:** reads' p99 | 5.1 (4.7 to 5.4) | 5.0 (4.7 to 5.4) | 5.1 (4.9 to 5.6) | 5.2 (5.1 to 15) | 5 |
| One-request commits' | 20 (20 to 21) | 20 (20 to 21) | 17 (17 to 18) | 12 (11 to 31) | 10 |
| ORM transactions' | 40 (38 to 42) | 38 (36 to 38) | 38 (37 to 40) | 39 (35 to 137) | 25 |

The host held the cores back in the third run with overtaking, which has all of that column's worst figures.

**The new order makes transactions' p99 worse flat out.** That load has a fixed number of clients, and most of them end up in the busiest tenant's queue. Half of those had small commits before. Now all of them have transactions, so the queue takes longer.
At a fixed rate the transactions lose nothing.

| One tenant | Before | With only the proxy's estimate mended | Now | Goal |
|---|---|---|---|---|
| ORM transactions a second | 86 (85 to 87) | 77 (74 to 77) | **90** (88 to 91) | 118 |
| The same, concurrent | 1,756 (1,740 to 1,800) | | **2,266** (2,235 to 2,396) | 2,000 |
| Their p50 at 500 a second, ms | 21 (21 to 23) | | 16 (16 to 16) | |
| Their p99 | 34 (32 to 37) | | **24.8** (24.1 to 25.9) | 25 |
| CPU µs a request there | 370 (361 to 389) | | 460 (454 to 464) | |

The CPU rose, probably because answers that waited for the same commit had also shared their packets. The mix shows no such cost.
Nearly all of the concurrent transactions' gain is from the first of the three waits. In one run each on a busy machine, they made 1,517 a second before, 1,850 with only the standby hurried, 2,474 with only that first change, and 2,664 with both.

## Overtaking the holder

The idea was to let others go past an open transaction by default, and never make anyone retry. A one-request commit runs on the committed state, and the holder's statements run again on top of it.
The commit stands only if the holder's client would have been told the same. Otherwise it is dropped, and waits as usual.

Three things limit that before any code is written.

- **A second interactive transaction can't overtake.** Once two have each been told a balance, either may next write it, and one must then fail. So overtaking does nothing for transactions' p99, or for one tenant's rate.
- **Rowids end it at the holder's first insert.** The holder has been told the next rowid of its table, and a commit that came first would have had that one. Giving it a higher one would commit ids out of order,
  and a program that polls for `id > last` would miss a row. In a ledger every commit inserts into the same tables, so only the reads at a transaction's start can be overtaken. Here those are two of its seven round trips.
- **A holder that has written would have to be rolled back and run again for each attempt,** and could then be lost to a limit on memory or time that it had already passed.

So 5146f730 overtakes only a holder that has done nothing but read, and has no temporary objects. Its transcript already keeps the time and the random bytes. That is a prototype, and 11916309 takes it back.
It pays: the commits' p99 was 11 and 12 ms in the two quiet runs, at no cost in CPU.

**But it can't be exact.** The history is serializable, yet `BEGIN IMMEDIATE` promises more than that. It is a lock, in SQLite and in our manual, and a program may rely on it for what it learns elsewhere.

- A job begins a transaction, copies the entries by an export or a second connection, and then deletes them. A commit that overtakes after the copy changes nothing that the transaction was told, and its row is gone. The prototype has a test that shows the loss.
  A query on an ORM's `db` in place of its `tx` is the same case, and is safe today.
- We could stop overtaking once anyone has read the tenant. But a program may take the lock, fetch a price from another service, and store it. A later price that arrives meanwhile must be written after that one, and the database can't see why.

A plain `BEGIN` is no lock, so overtaking it would be exact. But `@libsql/client` begins with `IMMEDIATE` by default, as the benchmark does, and we didn't keep a second way into the turn for the rest.
An application that doesn't need the lock can say so already, with concurrent transactions.

## The refusals with concurrent transactions

One earlier run of `bench app --concurrent mix` fell seconds behind on a busy machine, and had about 300 refusals for want of memory. That is the stated limit at work, and no leak.

An open transaction counts its whole connection, which on this traffic has 0.5 to 0.8 MB. A worker of 4 GiB has 491 MiB for them, so it holds about 700. By default a tenant has one open at a time, and the others wait with no connection.
Concurrent ones all begin, and an open loop goes on sending them while each takes seconds.

At 1,000 commits a second a worker had 1 to 16 open. A pause of 0.7 s took that to 91, and it was back at 6 a fifth of a second later. With `--memory 512MiB`, the same run filled the pool's 64 MB with 125 transactions, and 98 requests were refused.
94 of those were a transaction's first, and the books were right. [The manual](../docs/internals/admission.md#memory-and-disk) now gives the number.

## What is left

Under the mix at 1,600 a second, a statement from another zone took 2.1 ms at the median and 2.4 on average, in one traced run on a busy machine. No one place has the excess.
On average the two ways between proxy and writer took 1.57 ms, where the relay's own probe had a median of 1.2. The statement then waited 0.15 ms for the loop and ran for 0.07, and the client and its proxy took 0.33 between them. The rest is the `COMMIT`'s fsyncs.
So putting the holder's requests first could save about a fifteenth, which agrees with [an earlier attempt](one-loop.md#what-gained-nothing).

## At an equal rate

Flat out, transactions' p99 is worse than e346665's. **At an equal offered rate it is far better.** The builds took turns three times on an idle machine, with one figure for each run. No request failed, and all books were correct.
"Now" is a scratch build of a6324652 with the proxy's change of 9c4f1b63.

```sh
taskset -c 0-19 paddock bench app --binary BUILD --cores 8 --dir /var/tmp --large-mb 5 --warmup 1s --duration 4s mix mix@2000 mix@2500 posting@600
```

| p99, ms | ORM transactions: e346665 | Now | One-request commits: e346665 | Now |
|---|---|---|---|---|
| 2,000 commits a second | 217; 81; 45 | 27; 29; 22 | 184; 38; 26 | 10; 12; 8.8 |
| 2,500, about e346665's peak | 2,720; 2,130; 250 | 36; 35; 26 | 2,654; 2,130; 223 | 15; 14; 11 |
| Flat out, which was 2,096 to 2,390 and 3,332 to 4,027 | 1,769; 1,786; 1,753 | 1,933; 1,950; 1,884 | 1,802; 1,770; 1,720 | 45; 48; 36 |

Flat out, that p99 is the number of clients in the busiest tenant's queue, divided by that tenant's rate of transactions. With passing switched off, both kinds had a p99 of 1.0 s in one run on a busy machine, in place of 25 ms and 1.9 s.
So we could mend it only by having small commits wait as long again, and we left it.

## What the slowest hundredth waits for

A scratch generator noted whether each commit had met another client's open transaction on its tenant. These are two runs of 32 s on the idle machine, at 1,500 commits a second with zones 1 ms apart. They include all the variants that the next section tried there.

| | One-request commits | ORM transactions |
|---|---|---|
| p99, ms | 15.4; 13.4 | 35; 30 |
| The share that met a transaction, % | 2.7; 2.6 | 2.7; 2.4 |
| Their share of the slowest hundredth | 98; 98 | 95; 90 |
| The p99 of all the others, ms | 8.7; 7.4 | 29; 26 |
| The goal | 10 | 25 |

**Both goals are still missed.** Small commits miss theirs only for the turn. Transactions would miss theirs even without it, since each of their round trips takes about 2 ms where the distance is 1.

## Putting the holder first

One cluster changed between the variants every 250 ms, in random order, and each wait was filed under the variant in force when it was due. That removes the host's drift, but blurs a queue that lasts longer. There is one figure for each run.

| With zones, as above; ms | Reads' p50 | Commits' p50 | Their p99 | Transactions' p50 | Their p99 | The workers' µs |
|---|---|---|---|---|---|---|
| In order of arrival | 2.50; 2.31 | 4.35; 3.90 | 14.7; 12.9 | 19.4; 17.8 | 36; 29 | 166; 152 |
| Every holder goes first (d250af11) | 2.63; 2.39 | 4.83; 4.18 | 16.8; 13.5 | 19.3; 17.4 | 35; 28 | 162; 150 |
| Rounds a third as long | 2.43; 2.27 | 4.25; 3.82 | 16.2; 13.6 | 18.9; 17.5 | 35; 30 | 174; 160 |
| Both, and a `BEGIN` ends the round | 2.59; 2.34 | 4.72; 4.06 | 13.6; 11.9 | 19.0; 17.1 | 35; 31 | 171; 156 |

None of those is a clear gain. Nearly a third of all requests are a holder's, and we take it that acknowledgements and finished fsyncs then wait behind them.
So **a holder goes first only while another request waits for its turn.** These two runs were flat out, with no zones, 500 tenants, `--busiest 0` and the disk in memory, beside other busy cores.

| ms | Reads' p50 | Their p99 | Commits' p50 | Their p99 | Transactions' p95 | Their p99 | The workers' µs |
|---|---|---|---|---|---|---|---|
| In order of arrival | 1.79; 1.84 | 5.9; 5.6 | 3.32; 3.35 | 17.8; 17.0 | 32.6; 32.6 | 2,497; 2,552 | 92; 96 |
| **A holder that others wait for goes first** | 1.87; 1.88 | 6.0; 5.6 | 3.46; 3.48 | **15.1; 14.6** | 30.6; 29.4 | 2,470; 2,562 | 92; 95 |

The peak's rate didn't change. In one run each, commits' p99 went from 17.2 to 13.9 ms at 2,900 a second, and from 6.6 to 7.3 at 1,900. We didn't time this variant with zones.
At most 32 jobs go ahead at a time, so that a flood of batons can't starve the sockets. The scratch build had no such bound.

## Wrong guesses

- That the holder's round trip flat out was mostly its wait in the writer's queue. That was 0.5 of 1.9 ms, and 0.3 once it went first.
- That the hand-over was slow because the next request passes between three goroutines. That takes 0.1 ms, and is over long before the fsyncs.
- That R5 could only help. Mending the proxy's estimate by itself cost a tenth of one tenant's rate.
- That overtaking two round trips in seven would gain little. Only about 3% of commits wait at all, so a shorter hold also takes many of them out of the worst hundredth.

## What a second tester checked

An independent tester (a model) read the code, and ran `paddock verify --concurrent --proxy` under faults. It found [one wrong txid](bugs/first-snapshot-names-later-txid.md). The rest is from reading.

- Only a rowid can tell of a later commit, and only as a gap. Other open transactions leave such gaps anyway. Conflicts and repeated answers wait for the latest commit.
- A revocation or a new limit is checked before each answer and each record, and the refusal of a token waits for the whole log.
- A WebSocket's stream has one call at a time, so nothing in it is reordered. Separate streams never had an order.
- A small request that runs for seconds may pass once, and the transactions that it passed may then get 429. Those that arrive behind it would in any order, so we left that.

`TestEveryAnswerFromASnapshotNeedsProof` follows the deliberate change, and is as strict. It still compares the whole basis, so each answer needs proof and names its snapshot.
