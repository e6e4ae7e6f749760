# Earlier long runs of `paddock verify`

[The verifier's manual](../docs/internals/verify.md) says what is checked, and describes the faults. [The results](../results/verify.md) have the latest runs.

## Eight machines, with power loss

Four machines of 2 cores ran workers, three a store and a coordinator each, and one of 3 cores the clients. They held two clusters: one of three workers, where every
forwarder is a standby (C8), and one of eight. Three verifiers ran at once: one on each, and one more on the larger with `--proxy --concurrent --backups`.
The clients' machine was full, so waits are pessimistic. For `796eed0` the machines had 4, 3 and 7 cores. The builds had the tag `faults`. A power loss dropped what had not been fsynced, and a disk was emptied only after the status had said `redundant`.

| Commit | Faults | Operations | Outcome |
|---|---|---|---|
| `bd500e2` | One power loss of everything, with a capped and an emptied disk | 552,283 | Nothing lost. One move got a wrong 404 |
| `4b7b7ec` | 8 single faults, then 24 that overlapped. 13 were power losses, of one machine up to all, and four disks were emptied | 437,404 | Safe. Every bound held under single faults. **Failed** on time: 45 requests through the proxy took over 10 s |
| `9938843`, with C8 off | Three power losses of all workers, with one disk capped and another emptied | 49,496 | Nothing lost, so that fault is too weak |
| The same | Two, with every fsync stalled but on the worker whose disk was then emptied | 30,952 | Two acknowledged writes lost, as they should be |
| `f530907` | Six of those, and a quick reboot | 84,872 | Safe. **Failed** on time: 138 requests through the proxy took over 10 s |
| `796eed0` | 9 single faults, then 21 that overlapped. 14 were power losses, three of them with stalled fsyncs, and four disks were emptied | 399,162 | Nothing lost, and every bound held: SQL through the proxy took at most 9.0 s. Two of the three verifiers **failed**, on four [false alarms](promises.md#the-last-check) |

No node logged an error or exited by itself in the four runs with C8 on. [The journal](promises.md#the-second-check) has the causes.
These are the longest waits under the single faults of `796eed0`, in seconds, for one-request transactions that weren't sent to the victim. Each fault but the reboot lasted 12 s.

| Fault | Read, through a worker | Write, through a worker | Either, through the proxy |
|---|---|---|---|
| Workers' machine: power loss | 0.6 | 5.0 | 1.0 |
| Power loss, and back at once | 0.8 | 5.7 | 0.2 |
| Cut off, both ways or one | 1.4 | 5.0 | 6.5 |
| Paused | 1.0 | 5.0 | 1.4 |
| Disk held to 100 operations a second | 0.2 | 0.5 | 0.8 |
| Cut off from the stores | 1.3 | 1.9 | 2.0 |
| 5% of packets lost, and 20 ms added | 0.2 | 1.1 | 0.5 |
| Store and coordinator: power loss | 0.2 | 0.5 | 0.3 |

The writes of about 5 s match the wait for a transaction whose client was on the harmed worker.

## One machine

37 runs of 45 to 100 s, on successive commits from `bd500e2` to `a7005d1`: 1,886,836 operations under 437 faults. They took turns among 3 to 12 workers,
the proxy, `--concurrent`, backups, S3, 20 episodes at a time, changes of membership, long spells of slowness, and reboots that reset no connection.
None lost or doubled a commit. 6 failed, for [these causes](promises.md#what-the-second-check-found). The three on `a7005d1` passed.

Six more of 85 s ran on `796eed0`: 329,179 operations under 57 faults. Five passed, and the one on S3 failed on [a false alarm](promises.md#the-last-check).
The same six passed on `c0e1665`, with new seeds: 353,274 operations under 76 faults. Of six more, one change later, one **failed**: [a listing's usage fell](promises.md#a-listings-usage-fell).

## Thirteen machines, with release 0.1.0

Commit `0630db3`, a release build, on AMD EPYC virtual machines. Nine with 3 cores ran a worker each, three with 2 cores
a store and a coordinator, and one with 6 the clients. They were about half busy. Their traffic went through tunnels, which carried
63 to 236 MB/s between the stores, and such speeds differ from one set of machines to the next. A power loss dropped
writes that had not been fsynced. A disk was emptied only after the status had said `redundant`.

**Both runs passed: 2,283,350 operations under 111 faults.** No node logged an error or a panic, or exited by itself.

### Dense faults

Workers had `--idle-after 2s --checkpoint-after 2s`. The faults overlapped, so only safety was judged.

```sh
paddock verify --url URL --token TOKEN --faults external --disposable --seed 403403 \
  --tenants 60 --rate 3000 --clients 6 --episodes 8 --duration 40m    # stopped after 461 s
```

| Fault | Count |
|---|---|
| Partition for 2 to 28 s: full, one-way, partial, of the cluster in two, or of workers from the stores alone | 34 |
| Power loss: 13 of one machine, 3 of all workers, 2 of all stores and coordinators, 2 of everything | 20 |
| Disks held to 20 to 200 operations a second, twice until a power loss | 6 |
| A machine comes back with an empty disk, each time from a power loss of all its kind. One store lost power again as it copied | 6 |
| Pause of a machine's nodes, once for 20 s | 5 |
| 10 or 20% of packets lost, and others repeated and reordered | 4 |
| A clock an hour ahead or behind | 3 |
| **All** | **78** |

All 21 promises of safety that it judges were kept, over 732,385 operations, 914,714 requests, 7,119 leases and 1,481 episodes.
One tenant answered no write for 26.1 s: two of the splits lasted 28 s.

`78e12d5` changes only when the status says `redundant`. On it, with `--seed 404404` and 84 such faults, those promises were kept too, over 677,626 operations.
Nine of the faults emptied a disk, and no node logged an error. The single faults weren't repeated.

A build of `d1f53dd` with the log's fsync removed lost 1,422 acknowledged writes in one power loss of the workers, so the
fault does test fsync.

### Single faults

Workers had `--idle-after 2s`. There were 33 faults, most of 12 s, with about 10 s between them. A fault counts as over
with the first status after its healing that says `redundant` while every node is listed as up. That was asked ten times a second.

```sh
paddock verify --url URL --token TOKEN --faults external --disposable --seed 301301 \
  --tenants 60 --rate 2000 --clients 4 --episodes 8 --duration 40m --dir single    # stopped after 886 s
paddock verify check single --noted faults.jsonl
```

Those 21 promises and all four bounds on time were kept, over 1,550,965 operations. No tenant went more than 5.2 s without answering a write.
These are the longest waits, in seconds, of one-request transactions sent to an unharmed worker:

| Fault, on one machine | Count | Read | Write | From healing to redundant |
|---|---|---|---|---|
| Worker: power loss | 3 | 0.7 | 5.7 | 0.7 |
| Worker: emptied disk | 2 | 0.6 | 5.1 | 0.4 |
| Worker: pause of 12 or 20 s | 2 | 1.0 | 5.1 | 0.2 |
| Worker: cut off, both ways or one, and once from the clients too | 4 | 1.5 | 5.1 | 0.8 |
| Worker: cut off from one other worker | 1 | 1.4 | 1.8 | 0.2 |
| Worker: cut off from the stores alone, both ways or one, for 12 or 30 s | 6 | 2.0 | 2.2 | 1.1 |
| Worker: cut off from the stores and half the other workers | 1 | 2.8 | 4.9 | 3.1 |
| Worker: 20% of packets lost | 1 | 2.6 | 3.4 | 0.2 |
| Worker: slow disk, or a clock an hour off | 3 | 0.2 | 0.4 | 0.4 |
| Store and coordinator: power loss, pause, cut, lost packets or a clock an hour off | 7 | 0.3 | 0.7 | 7.5 |
| Store and coordinator: slow disk | 1 | 1.3 | 1.6 | 1.1 |
| Store and coordinator: emptied disk, early in the run | 1 | 0.2 | 0.2 | 3.2 |
| Store and coordinator: emptied disk, with 3.0 GB to copy | 1 | 0.5 | 0.6 | 28.7 |

The writes of about 5 s match the wait for a transaction whose client was on the harmed worker.

The last row is close to the checker's limit of 30 s. That store's two links carried 66 MB/s each when idle, so more data
or a slower network would miss the limit.

| Of 1,462,233 one-request transactions | Longest wait, s | Errors |
|---|---|---|
| Sent to an unharmed worker | 5.7 | 24 of 504, within 2.8 s, whose tenant or token had ended |
| To a harmed worker that clients could still hear | 9.1 | 143 of 503, and 182 of 504 |
| To one that was dead, paused, losing packets or out of reach | 20.1 | 2,074 not sent, 64 broken, and 2 of 504 |

Between the faults, 3,319 of 3,322 answers of the status said `redundant`. The other three named a coordinator, within 6 s of its own fault.

### What these runs don't judge

[The verifier's manual](../docs/internals/verify.md) lists what the checker leaves to other tests. These two runs also left out:

- Which commit a time names, which is judged only on one machine.
- Full, damaged and old disks, failed fsyncs, drains, removed workers and added stores. The runs on one machine have those.
- S3, more than one group of stores, and more than 60 lasting tenants. [scale.md](../docs/scale.md) has large fleets.

### Earlier runs on separate machines

Each kept every promise of safety, but for the dense run of `31a77ac`. [journal/checker.md](checker.md) has the causes and fixes.

| Commit | Machines | Faults | Operations | Result |
|---|---|---|---|---|
| `29c717f` | 13 | 78, dense | 774,018 | Passed |
| `29c717f` | 13 | 33, single | 1,498,689 | **Failed** on time: an emptied store took 43.8 s to copy 2.7 GB |
| `c12e40e` | 13 | 79, dense | 1,267,037 | Passed, but with no fault in force the status often said that a store was catching up |
| `c12e40e` | 13 | None | 122,443 | Passed, with that status in 3 answers of 636 |
| `1061bd1` | 13 | 33, single | 1,387,856 | **Failed** on time: an emptied store took 51.4 s to copy 3.0 GB, and a worker that was listed as up refused nine connections |
| `efc5e32` | 13 | Dense | 427,000 | Passed |
| `f5cca5b` | 13 | 17, single | 606,000 | Passed |
| `353add0` | 13 | 17, single | 646,000 | **Failed** on time: 11 errors, and a move of 11.0 s |
| `4cde489` | 13 | 18, single | 771,000 | **Failed** on time: 20 errors through healthy workers |
| `4abacd3` | 13 | Dense | 577,000 | Passed, with 10 false alarms of endangered tenants |
| `f3c0f8d` | 13 | 21, single | 1,090,000 | **Failed** on time: a fork took 14.2 s |
| `d1f53dd` | 10 | 78, dense | 869,842 | Passed, with 2 false alarms of endangered tenants |
| `d1f53dd` | 10 | 26, single | 999,231 | **Failed** on time: a write got 503 through a healthy worker, and two moves took up to 11.8 s, while workers reached no store |
| `32a70cd` | 10 | 72, dense | 946,131 | Passed |
| `51c82f1` | 10 | 26, single | 1,054,319 | **Failed** on time: two moves and two forks took up to 13.4 s while workers reached no store, and a dry run 12.0 s through a deaf worker |
| `31a77ac` | 10 | 76, dense | 783,508 | **Failed**: 46 reads saw the old schema after a migration's call had said that every worker had it. Workers that were cut off, and listed as down, weren't named as silent. `efbf5f4` fixed that |
| `31a77ac` | 10 | 11, single | 425,234 | Passed, as far as it went. It was stopped to test that fix |

Counts that end in 000 are rounded.

## One machine, with release 0.1.0

A test build with new seeds, on successive commits from `b3d35d0` to `288f4c8`, on 8 shared cores. Most runs took 75 s, and a storm
counts as one fault. They took turns among 16 setups: 2 to 14 workers, one standby or two, 4 to 200 tenants, up to 5,000
operations a second, checkpoints every 0.1 to 60 s, 20 ms storage, 256 MiB of memory, removed workers and added stores.

```sh
paddock verify --seed N --duration 75s --rate 8000 --tenants 4 --clients 24 --workers 3 --roles worker
paddock verify --seed N --duration 75s --rate 200 --episodes 24 --worker-arg=--storage-delay=20ms
paddock verify --seed N --duration 75s --rate 150 --tenants 8 --longest-fault 6s \
  --ops fork,fork-past,export,move,sleep,vacuum,large-write,idle-stream,read-transaction
```

| Runs | Count | Operations | Faults | Broke safety | Broke only a bound on time |
|---|---|---|---|---|---|
| Before `28bc3e7` | 54 | 4,221,217 | 873 | 0 | 3 |
| From `28bc3e7` on | 26 | 1,875,439 | 405 | 0 | 0 |
| 7 minutes, with 60 s of history | 1 | 174,480 | 84 | 0 | 1 |
| Built with `-race`, which reported nothing | 2 | 60,414 | 35 | 0 | 0 |

| Seed | What happened | Cause |
|---|---|---|
| 70006 | A restarted store stayed listed as down | Fixed in `17f41c2` |
| 70018 | Two forks took over 10 s, and a write got 504 | The fault tests were running on the same cores. The waits began 5 s before the worker was killed, and a refused connection took 850 ms |
| 70209 | Moves to a deaf worker waited 13 s, until the cut healed | Fixed in `28bc3e7` |
| 72000 | A token that had ended got 504 in place of 401 | The check was too strict, and was corrected |
| 70218 | The run passed, but a node's log showed a panic on a NaN | Probably a worker that was asked for its load while it shut down. `955ac2c` fixes that |

## What a lost standby, store or coordinator costs

The longest commit from the fault until the cluster was redundant again, at 300 commits/s on two tenants, in
each of three runs of `288f4c8`. The nodes and their relays shared 8 cores, and kept their data in memory.

```sh
go test ./trials -v -count 3 -run TestLosingAStandbyStoreOrCoordinatorFailsNoCommit
```

| Node | Killed, ms | Paused 3 s, ms |
|---|---|---|
| None | 8, 9, 7 | |
| A standby | 11, 6, 6 | 8, 6, 7 |
| A store | 3, 3, 3 | 2, 2, 2 |
| A coordinator | 8, 7, 11 | 11, 2, 3 |
