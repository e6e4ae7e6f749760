# A worker and a proxy on all their cores

## The problem

[The loop](one-loop.md) had one leader, which served all of a process's sockets. Other threads took only jobs that had waited 0.4 ms. So a process that needed over a core queued while cores idled, and [over half of a read was spent waiting for our own processes](where-the-time-goes.md).

There were three goals. One worker's peak on 8 and 16 cores was to be 1.8 and 3.2 times 7a2a2621's on 4. At half of the peak, with zones 1 ms apart, a read's p99 was to be no more than PostgreSQL's. And a request was to take 0.65 of pooled PostgreSQL's CPU.

## The options

| | Why, or why not |
|---|---|
| Several loops, each with some of the sockets | A prototype (by a model) raised an 8-core worker's peak from 6,400 to 10,700 commits a second, with many direct clients and no real fsyncs. But a proxy has one connection to a worker, so three proxies could use only three loops. It cost a quiet worker a quarter more CPU. And each `Defer` and `Block` must know its loop, which it found through the goroutine's profile label. Not built again |
| Several loops, each with some of the tenants | Only this could keep a tenant in one core's cache. But every connection carries every tenant, so each request would change threads twice, and a busy tenant's neighbours would wait beside idle cores. Not built |
| Two constants: help after 50 µs, and rounds of 100 | The leader still reads and writes everything |
| **One loop, whose runners are equals** | Chosen. There is no current loop to find, no socket to move, and nothing to balance. Adding a runner is waking it. Its risk was the one mutex, for which 16 busy cores wait 0.05 s a second in all |

[The architecture](../docs/internals/architecture.md#the-loop) has the rules. Runners with nothing to do wait in the same epoll set, where the kernel wakes the latest first, so few cores stay warm. An eventfd in that set wakes one for work that is already queued.

## How we measured

Unless a row says otherwise, figures are from an otherwise idle virtual machine of 32 cores (AMD EPYC), with real fsyncs, 1,000 tenants and three proxies. Builds took turns three times, and a cell has all three runs. Windows were 3 to 5 s, so there were no timed checkpoints. A scratch build changed its constants between windows.
Waits are in ms, and CPU is in µs a request. All books were right.

```sh
paddock bench app --tenants 1000 --large-mb 3 --writer-cores 8 --clients 512 --busiest 0 --concurrent mix mix@3500
paddock bench app --tenants 1000 --large-mb 3 --cores 8 --zones 1ms mix mix@1700
```

The peaks use concurrent transactions, since the busiest tenant's write turn would otherwise set them.

## The result

**Waits below the peak are a third to two thirds shorter. They cost more CPU, the peak hasn't risen, and all three goals are missed.**
"Now" is of a build with loans and standbys that keep pages, and "the old loop" is that build with the leader put back.

| Three workers, three zones, 1,700 commits a second | 7a2a2621 | The old loop | Now |
|---|---|---|---|
| A read's p50 | 2.4; 2.4; 2.5 | 2.8; 2.7; 2.7 | 2.1; 2.0; 2.0 |
| Its p99 | 5.4; 5.1; 5.5 | 7.1; 6.7; 6.7 | 4.7; 4.7; 4.4 |
| A one-request commit's p99 | 17; 16; 17 | 17; 16; 15 | 9.2; 9.2; 8.7 |
| A transaction's p50 | 19; 18; 20 | 17; 16; 16 | 10; 10; 10 |
| Its p99 | 34; 34; 37 | 41; 36; 34 | 24; 23; 23 |
| CPU, with the proxies | 216; 208; 222 | 257; 241; 241 | 270; 260; 266 |
| Flat out, commits a second | | 2,900; 3,100; 3,010 | 3,210; 3,160; 3,210 |

On another such machine, PostgreSQL's reads had a p99 of 2.9 to 3.7, and 3.5 to 4.1 through PgBouncer, which took about 250 µs a request.

| One writer with cores of its own | 7a2a2621 | The old loop | Now |
|---|---|---|---|
| Its peak on 4 cores, commits a second | 3,100; 3,690; 3,680 | 3,450; 3,560; 3,530 | 3,440; 3,190; 3,830 |
| On 8 | 5,830; 7,020; 6,490 | | 6,030; 5,950; 6,000 |
| On 16 | 7,180; 8,030; 8,440, on another machine | | 10,490; 10,260; 10,550 |
| On 8, at 3,500 commits a second: a read's p50 | 3.1; 2.6; 2.8 | | 1.1; 1.2; 1.1 |
| Its p99 | 9.5; 7.4; 6.5 | | 4.3; 5.4; 5.8 |
| A transaction's p99 | 67; 35; 34 | | 15; 19; 37 |

That is 1.6 and 2.85 times 7a2a2621's peak on 4 cores, against goals of 1.8 and 3.2. **On 8 cores the peak is 8% lower than 7a2a2621's,** and we haven't found how much of that is the loop's.
The rows of 4 and 8 cores still had a second runner from 0.4 of a core. On 16 the writer used only 14, since the generator, the proxies and the standbys filled the other 16.
Its threads then wait 0.7 to 0.9 s a second for the replicator's mutex, which every answer passes, and 0.2 each for SQLite's pool and for a connection's queue. The peers' sockets and the log are far from their limits.

The collector shows a little. At 3,500 commits a second the writer allocates about 80 MB a second, two thirds of it in the engine. With no collections, reads' p99 was 5.2, 4.2 and 4.2, against 4.3 to 5.8.

## What each change gains

These are with zones, at 1,700 commits a second, before loans. A third run is left out, since other guests took most of the host during it.

| | A read's p50 | Its p99 | A commit's p99 | A transaction's p99 | Workers' CPU | Proxies' |
|---|---|---|---|---|---|---|
| 7a2a2621 | 2.37; 2.40 | 4.9; 5.1 | 15.1; 16.1 | 34; 35 | 146; 148 | 65; 66 |
| Equal runners and short rounds, but one runner stands by | 2.08; 2.11 | 4.1; 4.5 | 13.2; 13.3 | 27; 32 | 167; 175 | 67; 69 |
| A second from 0.6 of a core | 1.92; 2.00 | 3.7; 4.0 | 10.5; 11.5 | 23; 25 | 179; 189 | 69; 73 |
| A second from 0.4 | 1.77; 1.84 | 3.5; 3.7 | 9.5; 10.8 | 21; 23 | 190; 198 | 89; 92 |
| PostgreSQL | 1.20; 1.23 | 3.5; 3.7 | 6.4; 6.9 | 19; 19 | 220 in all | |
| With PgBouncer | 1.36; 1.47 | 3.6; 4.1 | 53; 7.9 | 60; 22 | 246 to 266 in all | |

**We chose 0.6.** Once loans had landed, a second runner from 0.4 still gave a p50 that was 0.1 ms shorter, but no better p99: 3.9 to 5.3 in six windows, against 4.4 to 5.1. It took 305 µs a request against 268, and the peak on 16 cores was 3% lower.
The commit "Give the loop its runners by the threads' own rule, and rounds a least length" has that rule.

The second row also has other changes since 7a2a2621, such as standbys that keep pages, so not all of its CPU is the loop's.
**Shorter waits cost CPU.** A packet that finds its receiver asleep costs the two of them about 20 µs on these machines, and it is handled alone where it would have shared a write.

| Change | What it gains by itself |
|---|---|
| Help beyond the load's runners only after a real wait of 0.4 ms | The first version went by the expected wait, so two cold requests called a thread. Beside the old loop at 150 commits a second, on busy cores, workers then took 5 to 10% more CPU. Now they take the same, within 2% in most windows |
| Long rounds when cores are short | The first version's were always as short as the queue allowed. Flat out on 4 cores it spent 7.0 µs a request on sends, against 2.4, and made 10% fewer commits than with rounds of 0.5 ms |
| Rounds of up to 1 ms | With limits of 0.5, 1 and 2 ms, a full worker of 4 cores made 5,800, 4,000 and 2,600 sends a second. Its peaks were 2,390 to 2,670, 2,640 to 2,810 and 2,750 to 3,070, on a busy host. The old loop made 4,000 sends too, since its helpers worked on while the leader served the sockets. We stopped at 1 ms, because a transaction that holds the write turn waits a round for each statement |
| No mutex to choose a shared connection | Beside a 16-core worker, a proxy's threads waited 3.7 to 5.7 s a second for it, and one run at 8,000 commits a second collapsed to 4,300. They now wait 0.5 s for all mutexes |
| A mutex for each slot, in place of the connection's | From 0.2 to 0.3 s a second, to too little to see |
| No system call under the loop's mutex, and no waking under a caller's | From 0.5 s a second to 0.05. We didn't measure the two apart |

### What else we changed

- `threads.Cores` took the scheduler's lock on every call, since `cmp.Or` evaluates all its arguments. Each request called it under the mutex of SQLite's pool. We didn't time that alone.
- A proxy's shared connections use Reno, for [the reason that the nodes' do](transport.md#seconds-lost-to-bbr). This is inferred. On loopback BBR allows hundreds of gigabits, and the machine had no `netem`.

### What gained nothing

| Tried | Result |
|---|---|
| Two fsyncs of the log at once | A small program took 3,000 entries a second. On a quiet disk the median wait rose from 0.14 to 0.22 ms to 0.21 to 0.34. On a disk that others kept busy it fell from 0.8 and 1.1 ms to 0.6 and 0.7. It would double a cloud disk's operations, and the log's beacons need each write to follow the last. Not built |
| `O_DIRECT` with `O_DSYNC`, in that program | 0.12 to 0.24 ms on the quiet disk, and 0.5 to 0.7 on the busy one. But standbys and checkpoints read the log from the kernel's cache |
| Spinning for 30 µs before a runner sleeps | No shorter p50, and a fifth more CPU in the proxies |
| Waking a runner after 20 or 40 µs, or after 150 | Within the noise |
| A second look at the sockets before each round's writes, so that a page's reads share them | Likewise |
| Not looking at the sockets while another runner waits for them | Likewise |
| A kernel time slice of 0.3 ms for all threads | Reads' p99 was 4.1 and 4.6, against 3.7 and 4.0 |
| Spinning for 30 µs on the replicator's mutex, before a thread sleeps | On 16 cores, 9,010 to 10,280 commits a second, against 9,940 to 10,150 |
| Three more threads for Go | 4.0 and 4.3 |

## The roofline

One clock stamped every request at each hop. These are the means for reads, in ms, with a second runner from 0.4 of a core. Two thirds of the reads cross zones to their writer. The others wait as long for a standby's word.

| | To the proxy | To the writer | Its queue | SQL | Back to the proxy | The standby's word | To the client | In all |
|---|---|---|---|---|---|---|---|---|
| The limit | 0.05 | 0.55 | 0 | 0.07 | 0.55 | 0 | 0.05 | 1.27 |
| The middle tenth | 0.09 | 0.41 | 0.09 | 0.07 | 0.40 | 0.19 | 0.21 | 1.5 |
| Around the p99 | 0.15 | 0.82 | 0.20 | 0.11 | 0.89 | 0.29 | 0.46 | 2.9 |

The limit is one trip between zones, and four sleeping threads that each take 50 µs to wake. A typical read was within a fifth of it. With loans, and a second runner from 0.6, it takes about 0.2 ms more.
The generator adds 0.3 to 0.6 ms before it sends, and most of the way to the client is its own too. PostgreSQL pays the same for those, but has two hops fewer.

A typical one-request commit took 3.05 ms, of which 1.14 was its proof, with fsyncs of about 0.2 ms. Its slowest hundredth waited 7.4 ms for the write turn, which [loans](lent-turn.md) are for.

**CPU.** At half load, three fifths of a proxy's time is in the kernel: three sends, three receives and two wake-ups for each read. None of its own functions has 3%. In a full writer, the engine has two thirds, and sockets, the loop and the log together about a sixth.
The largest piece of the rest is the hash of each keyed body, at 1%, which we left alone.
So nothing that is left on this path could bring a request to 0.65 of pooled PostgreSQL's. That needs a cheaper engine, or no proxy.

## Wrong guesses

- That the leader was what limited the peak through proxies. They batch, so it had little to do, and the old loop kept 11 of 16 cores busy. What it cost was waiting at every load below the peak.
- That a runner which has nothing to do may as well write at once. At the peak, that made every batch in the cluster smaller.
- That the queue of a full worker stood at its admission gate. It stands in the loop.
- That the shared queue's mutex would be the first to give way. The proxy's choice of a connection was, and then the replicator's.
