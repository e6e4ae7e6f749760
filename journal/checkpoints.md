# How often to checkpoint

## The problem

A checkpoint costs two storage writes and some milliseconds of CPU, however little has changed. What isn't checkpointed
stays in the log, and must be replayed after a failover. The design guessed that 60 seconds balances the two.

## Measurements

`--checkpoint-after` builds both sides. Three clusters ran at the same time, on a heavily shared machine: three workers
and three stores each, 1,000 tenants, 1,000 postings a second with 30% to 8 tenants, measured for 180 s after 120 s.
Then one worker was killed, and every tenant was read at once. One run each.

| Interval | 15 s | 60 s | 180 s |
|---|---|---|---|
| Storage writes per 1,000 commits | 121 | 33 | 12 |
| Bytes stored per commit | 4,619 | 2,249 | 1,174 |
| CPU of all nodes per commit, µs | 1,736 | 1,516 | 1,442 |
| p99, ms | 15.2 | 15.0 | 14.3 |
| Log not yet checkpointed, all workers, MB | 7 | 20 | 58 |
| One worker's log on disk, MB | 65 | 97 | 193 |
| Until every tenant had answered, ms | 392 | 442 | 435 |

The CPU figures are high because almost nothing batches at that rate. Their differences put a checkpoint at 5 to 7 ms,
over all nodes.

The failover didn't notice, so a second pair tried longer logs: 10,000 postings a second for a minute, one run after the other.

| | Every 15 s | Not once |
|---|---|---|
| Log not yet checkpointed, all workers, MB | 34 | 241 |
| Until every tenant had answered, ms | 431 | 456 |
| CPU of the failover, s | 2.7 | 3.2 |

The dead worker had about 130,000 records more, and they cost half a second of CPU: 4 µs each.

## The choice

One checkpoint costs as much as replaying a thousand records, and only a failure ever replays them. At 60 s a typical
tenant had about 40. So rare checkpoints win, and age is the wrong thing to bound. A tenant now checkpoints:

- after about 3 minutes, with jitter. This bounds only what is lost if two workers lose their disks together;
- at about 2 MB of log, which bounds its own wait in a failover;
- when its writer holds over 256 MB of log for all its tenants, largest first. That bounds the replay of a whole worker at about
  2 s of CPU, which its standbys share;
- when the log's disk or the memory for changed pages runs short.

The price is the first item: up to 4.5 minutes of commits are on three workers' disks and not yet in storage, where it was 1.5.
`--checkpoint-after` shortens that.

The interval has since become 10 minutes, so up to 15. With 40,000 active tenants, checkpoints were most of the writes to S3, and at one commit a
second the longer interval also stores a quarter fewer bytes ([stored-bytes.md](stored-bytes.md)). The limits on the log's size are the same, and so is the longest replay.

## Wrong guess

We expected failover time to be the limit. Opening a tenant costs the same with 20 records behind it or 400: the lease,
the first read from storage and the SQLite connection outweigh the replay.

## At the peak

The share of all nodes' CPU, from `perf` over 30 s in the fifth minute of `paddock bench --cores 8 --clients 512`, at default
settings. One run each, on a shared machine. The request path got much cheaper between the two. The first
ran on a busier machine, and in the second two stores had fewer threads, which saved about 0.8%.

| % | Before (f11a0f9) | After (59a39a0) |
|---|---|---|
| Commits a second | 27,451 | 54,174 |
| Checkpoints a second | 59 | 93 |
| Stores: writing packs | 1.6 | 0.7 |
| Stores: fsyncs and the index | 1.7 | 1.8 |
| Stores: the rest, mostly network and scheduler | 4.9 | 6.0 |
| Workers: reading the log back | 1.4 | 1.5 |
| Workers: compression | 0.6 | 0.9 |
| Workers: the disk cache, and the rest of a checkpoint | 1.2 | 1.2 |
| Workers: making and removing log segments | 1.3 | 0 |
| In all | 12.7 | 12.1 |
| In all, µs a commit | 33 | 16 |

A checkpoint still costs about 9 ms, two thirds of it on the stores, where it was 13 ms for a smaller one. Much of the fall for each
commit is only that a checkpoint now covers more of them. From about 7,000 quiet commits a second on a worker, the 256 MB of log
decide when they come, and the cost for each commit stays level. `--checkpoint-after=1m` makes 133 a second, so it overstates them.

- **Hot tenants checkpoint at 1 to 3 MB**, no longer at 8: see [stalls.md](stalls.md). That adds about two a second.
- **Doubling the 256 MB** would nearly halve the count, for about 4% of the CPU. It also doubles a failover's replay, so it was left.
- **Reading the log back** takes 2 to 3.5 µs a record, nearly all cache misses in the kernel. Keeping the changes in memory would
  cost 256 MB. Not built.
- **Cheaper compression or checksums** have at most 1% to give.
- **One call for the file and the head** would save a round and an fsync on each store. But a head on one store may win a later
  claim while its file is on no other. Not built.

A wrong guess: that the bytes were the cost. Most of it is threads waking for some twenty messages and nine fsyncs.
