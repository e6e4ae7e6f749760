# The runs of releases 0.1.0 to 0.3.0

This is the full record behind those releases' figures: each run's conditions, the comparisons between builds, and the targets that were missed.
"Today" is release 0.3.0.

The figures on this page, those marked "Now" included, are release 0.2.0's unless they name another build. In [three short runs of each](cost-of-fixes.md#all-fixes-against-020) on one machine,
today's code has these medians, as multiples of 0.2.0's.

| Figure | Today over 0.2.0 | The runs' ranges |
|---|---|---|
| Postings a second at peak | 0.97 | Overlap |
| The posting's p99 at 5,000 a second | 1.09 | Touch |
| ORMs' transactions a second, `BEGIN IMMEDIATE` | 0.91 | Are apart |
| The same, `BEGIN CONCURRENT` | 0.83 | Are far apart |
| Tenants created a second | 0.69 | Are far apart |

## Beside PostgreSQL

After five minutes at peak on 8 cores, Paddock commits 2.1 times as much as PostgreSQL through a random worker, and 2.8 to 2.9 times with the Go client.
For each CPU-second it is **1.9 times, and 2.6 to 2.7, which misses the targets of 2.5 and 3.5.** A figure in **bold** misses its target.

### After five minutes at peak

One run of each, so the spread is unknown. Short runs of one build differ by about a tenth. No request failed, and all books were correct.

| Tenants | System | Commits/s | Times PostgreSQL's (target 2; Go client 3) | p99, ms | CPU µs a commit | Commits a CPU-second, times PostgreSQL's (target 2.5; Go client 3.5) |
|---|---|---|---|---|---|---|
| Migrated, 60 tables | PostgreSQL | 14,491 | | 68 | 432 | |
| | Any worker | 31,052 | 2.14 | 44 | 227 | **1.91** |
| | The Go client | 40,739 | **2.81** | 32 | 164 | **2.63** |
| | PostgreSQL, beside the proxy | 15,320 | | 41 | 415 | |
| | The proxy, with its CPU | 33,104 | 2.16 | 38 | 201 | 2.07 |
| The plain ledger | PostgreSQL | 14,942 | | 41 | 401 | |
| | Any worker | 31,720 | 2.12 | 43 | 210 | **1.91** |
| | The Go client | 42,750 | **2.86** | 33 | 148 | **2.71** |
| | The proxy, with its CPU | 28,710 | 1.92 | 41 | 232 | 1.73 |

The last row ran later than the PostgreSQL that it is compared with. We don't know why it is worse than the proxy on migrated tenants.
The bottleneck is CPU, spread over much code. [The journal](speed.md) has the profiles, and what was tried.

### Short runs, and earlier builds

The plain ledger through any worker, with each system alone on the machine, in turn. These end before timed checkpoints, on both sides.
Each figure is the median of three runs, with their range. No request failed, and all books were correct.

| Load | System | Commits/s | CPU µs a commit | p99, ms |
|---|---|---|---|---|
| Peak | PostgreSQL | 20,706 (18,753 to 21,464) | 325 (315 to 342) | 31 (29 to 64) |
| | `first-end-to-end` (`2aa7189`) | 25,953 (23,800 to 27,266) | 286 (267 to 306) | 53 (49 to 59) |
| | 0.1.0 (`87dad97`) | 40,495 (39,803 to 44,709) | 178 (159 to 178) | 30 (26 to 30) |
| | Now | 45,722 (41,936 to 48,702) | 163 (155 to 172) | 25 (24 to 28) |
| 5,000 a second | PostgreSQL | | 603 (600 to 617) | 10 (5.3 to 40) |
| | 0.1.0 | | 730 (729 to 754) | 2.88 (2.85 to 2.91) |
| | Now | | **582** (582 to 595) | **3.07** (2.94 to 3.23) |

- At peak, the gain over 0.1.0 is within the spread of the runs. In one round of three, 0.1.0 took less CPU.
- **Missed: at 5,000 a second a commit takes 0.94 to 0.99 times PostgreSQL's CPU,** against a target of 0.6. That is a fifth less than 0.1.0's, with a p99 that is **0.1 to 0.4 ms longer.**

`paddock bench compare`, with shorter windows, had only two rounds on Paddock, and the host held the machine's cores back during the second. Each cell lists its runs in order.
The Go client's first run was stopped before its audit.

| | Target | PostgreSQL | Any worker | The Go client |
|---|---|---|---|---|
| CPU µs a commit in 6 s at peak | | 342; 315; 325 | 183; 257 | 135; 147 |
| CPU µs a commit in 2 s at 5,000 a second | | 600; 603; 617 | 643; 739 | 534; 538 |
| One client's p50, ms | PostgreSQL's | 0.99; 1.14; 1.12 | **1.00; 1.22** | 0.97; 0.94 |
| One tenant alone, commits/s | 10,000 | 6,869; 1,720; 6,868 | 18,216; 14,602 | Not run; 19,355 |
| Highest rate that held p99 within 10 ms for 10 s | Twice PostgreSQL's | 2,556; none; 4,555 | 23,909; 10,585 | Not run; 7,260 |

One stall decides the last row, so it shows little: on another such machine, PostgreSQL held 12,100 to 13,200 for 5 s. **Missed: twice 0.1.0's highest rate.**
It held up to 25,200 for 5 s there, and twice that is more than 0.2.0's peak.

### Method

PostgreSQL 18.6, on a virtual machine that ran nothing else: 32 vCPUs of an AMD EPYC, 125 GB of memory, Linux, and one ext4 disk for all nodes.
Its host was shared. [results/compare.md](../results/compare.md) has each run. The commands are release 0.2.0's, whose `bench compare` sent only the posting.

```sh
echo 7000 >/proc/sys/vm/nr_hugepages  # for PostgreSQL's buffers

# After five minutes: three systems side by side
taskset -c 0-10 paddock bench --cores 8 --schema migrated --via any --clients 512 --warmup 5m --duration 30s &
taskset -c 11-21 paddock bench --cores 8 --schema migrated --via writer --clients 512 --warmup 5m --duration 30s &
sleep 30  # while those migrate
taskset -c 22-31 paddock bench compare --cores 8 --runs 1 --schema migrated --systems postgres --peak 5m --step 1s --postgres-bin BIN

# Short runs: one at a time, and the first two with each build's own program
paddock bench --cores 8 --clients 512 --warmup 5s --duration 15s
paddock bench --cores 8 --rate 5000 --warmup 3s --duration 10s
paddock bench compare --cores 8 --runs 1 --schema plain --settle 3s --peak 6s --step 2s --postgres-bin BIN
```

- **In the long runs, three systems shared the disk and the processors' caches.** Each had 8 cores of its own, and its generator 2 or 3 more. Together they wrote about 400 MB a second.
  So all are slower than they would be alone, and perhaps not equally. PostgreSQL took a quarter more CPU for a commit than in its short runs, checkpoints included.
- Paddock is measured for 30 s after five minutes, with its checkpoints and compaction. PostgreSQL is measured over five whole minutes, which end at the same time, since its checkpoints come in waves.
- In the short runs PostgreSQL's peak lasts 6 s, and its other loads 2 s, so one stall decides its p99.
- Workers have their default settings, and history is kept for 2 minutes. There are 8,000 tenants, and 8 of them get 30% of the postings.
- At peak PostgreSQL has 192 connections, its best, and Paddock 512 clients. PostgreSQL has huge pages. Its tenants start with 200 entries, and Paddock's with 5,554.
- Memory was not compared with PostgreSQL.

## Scenarios: conditions

[benchmarks.md](../docs/internals/benchmarks.md) describes each scenario, and [scale.md](../docs/scale.md) has the figures for many machines. A range covers all the runs, and a figure
in **bold** misses its target. Every run ended with correct books, and no request failed, except where the text says so.

- *A small machine* is a shared virtual one of 8 cores, which holds all nodes and the generator. Its speed varies, so 0.1.0 ran in turn on the same one.
- *Measured on 0.1.0* means that it hasn't been run since. Those runs had 12 cores of a 32-core AMD EPYC, whose others were busy, and one ext4 disk.
  [results/scenarios](../results/scenarios) has their output.

## Minutes at half of the peak

`paddock bench soak --cores 6 --rate 10000 --duration 5m`: 8,000 tenants through a random worker, with a retention of 2 minutes. One run each, in turn on a small machine.

| | p50, ms | p99 | p99.9 (target 25) | Longest wait | Stalls of 50 ms or more (target 0) |
|---|---|---|---|---|---|
| 0.1.0 | 4.2 | 29 | 55 | 165 | 23 |
| Now | 3.0 | 16 | **31** | 67 | **5** |

Two of the five came with a collection in the generator, two with a hot tenant's checkpoint, and one with neither. [The journal](stalls.md#the-stalls-of-50-to-100-ms) has the causes.
On 8 cores of a larger machine, 0.1.0 made 23,300 to 32,500 commits a second with a p99 of 6.1 to 9.5 ms, and a p99.9 of 11 to 18, or 47 when another program searched the disk.
There, in 20 minutes, the logs, the disk caches and the number of files
[reached their ceilings](levelling-off.md). The page caches hold what was used in the last few minutes. In one soak of 0.2.0, with
`--tenants 1000 --rate 2500 --duration 35m`, they took 314 MB after 10 minutes and 362 at the end, while the live data went from 90 to 370 MB. **Missed: they still grow by 2 MB a minute,** most likely with an index whose every leaf is in use.

## Light load

`paddock bench --cores 8 --rate 600`, which is 200 a second for each worker, on 400 tenants for 9 s. Three times in turn with 0.1.0, on an otherwise idle machine of 32 cores.
The figures for 5,000 a second are [above](#short-runs-and-earlier-builds).

| | 0.1.0 | Now |
|---|---|---|
| CPU µs a commit at 600 a second (target: half) | 1,397; 1,538; 1,539 | **845; 780; 927** |
| Its p99, ms | 2.4; 2.5; 2.5 | 2.3; 2.0; 2.6 |

A node runs one thread up to 0.4 of a core, and up to one for each core, or `GOMAXPROCS`, as load or long statements need them. One thread would save a quarter at 5,000 a second, and
raise p99 by half or more. What is left is the cost of waking for each message and fsync. [The journal](light-load.md) has each change's gain.

**On separate machines:** twelve shared virtual machines of 2 cores, about 2 ms apart, with one worker each. `paddock bench fleet run` made 200 commits a second for each worker, on 1,200 tenants.
Four runs of 10 s, in turn. A machine's CPU includes its kernel and its network tunnel.

| For each commit | 0.1.0, any worker | Any worker | Through the proxy |
|---|---|---|---|
| The whole machine's CPU, µs | 3,120 to 3,345 | 2,629 to 2,816 | 1,937 to 2,218 |
| Of 0.1.0's in the same round (target 0.6) | | 0.84 to 0.85 | **0.62 to 0.69**, and 0.69 to 0.76 with the proxy's process |
| Packets that a worker sends and receives | 12.9 to 13.2 | 10.1 to 10.3 | 7.1 to 7.3, of a floor of 6 |
| p99, ms | 17 to 22 | 18 to 23 | 14 to 18 |

[The journal](packets.md) counts the packets by kind.

## Migrated schemas

`paddock bench --schema NAME --tenants 6000 --cores 8 --warmup 6s --duration 10s --dir /dev/shm`, three runs on a 32-core EPYC. The three ran side by side on
their own cores, and `pristine` while the others were still migrating, which may have slowed it. So take the first two as level.

| Tenants of 60 tables | Commits a second | CPU µs a commit | p99, ms |
|---|---|---|---|
| `pristine` | 31,300 to 37,300 | 182 to 212 | 17 to 20 |
| `migrated`: 20 migrations at different sizes, own statistics, an FTS5 table | 34,900 to 42,400 | 160 to 197 | 15 to 17 |
| `custom`: and columns of each tenant's own | 26,600 to 34,400 | 216 to 271 | 15 to 21 |

The last two were measured with 0.2.0, in which tenants shared connected FTS5 tables. They no longer do, which adds about 65 µs to a commit that uses one.

## Bytes stored

All that checkpoints write for a commit: history, pages, index and compaction, without receipts. Each of a group's three stores keeps it
for at least the retention. The benchmark runs real postings and checkpoints in one process, on a busy machine:

```sh
go test ./internal/worker/pages -run xxx -bench StoredBytes -benchtime 1x -timeout 0 -stored-every 600 -stored-commits 48000
```

| Tenant | Commits a checkpoint | Runs | Bytes a commit | In release 0.1's format | Checkpoint's CPU a commit, µs |
|---|---|---|---|---|---|
| The ledger, at one commit a second (target 500) | 600 | 3 | **533 to 568** | 1,190 to 1,239 | 15 to 16 |
| The same, on a [busy](../docs/operating/storage.md#what-a-tenant-takes) worker | 600 | 1 | **735** | | 6 |
| The ledger, quieter | 184 | 3 | **693 to 719** | 2,165 to 2,212 | 25 to 27 |
| The ledger, hot | 6,400 | 1 | 309 | 475 | 7 |
| Random keys, `-stored-mb 600` (target 5,000) | 1,100 | 1 | **7,000 to 8,600** | 46,000 to 54,000 | 450 to 520 |
| The same at 5,000 MB, on 8 cores of its own | 1,000 | 1 | **8,400 to 10,300** | | 690 to 790 |

With random keys, a range covers the parts of one run after it has levelled off: from 150,000 to 400,000 commits, or at 5,000 MB from
600,000 to 1.2 million. Just after an import, a commit stores only 2,500 to 3,500. [The journal](stored-bytes.md) has what the bytes are.

## The office

`paddock bench office --cores 8 --postgres-wal-mb 1024`, with PostgreSQL 18.6. Measured on 0.1.0, three times. These are one client's medians in ms.
The slowest kinds are timed only one to four times in a run. Local SQLite has no network and no replica.

| Request | SQLite, 1 MB | PostgreSQL, 1 MB | Paddock, 1 MB | SQLite, 1 GB | PostgreSQL, 1 GB | Paddock, 1 GB |
|---|---|---|---|---|---|---|
| Create a tenant and read | 2.81 to 4.9 | 109 to 125 | 5.9 to 8.1 | 942 to 999 | 33,044 to 38,037 | 6.5 to 9.1 |
| Balance | 0.003 | 0.08 to 0.13 | 0.28 to 0.34 | 0.003 | 0.08 to 0.09 | 0.32 to 0.45 |
| Statement | 0.05 to 0.06 | 0.24 to 0.39 | 0.39 to 0.51 | 0.06 | 0.25 to 0.27 | 0.46 to 0.69 |
| Posting | 0.26 to 0.43 | 0.76 to 0.92 | 0.61 to 0.78 | 0.31 to 0.41 | 0.77 to 1.02 | 0.71 to 0.94 |
| Invoice | 0.19 to 0.27 | 0.91 to 1.05 | 0.61 to 0.80 | 0.22 to 0.28 | 0.85 to 1.20 | 0.67 to 0.93 |
| Interactive | 0.17 to 0.24 | 1.09 to 1.31 | 1.50 to 1.76 | 0.18 to 0.22 | 1.05 to 1.50 | 1.55 to 2.27 |
| Bank feed | 2.59 to 3.2 | 5.1 to 5.8 | 4.4 to 5.1 | 2.81 to 3.6 | 4.9 to 5.4 | 4.7 to 6.8 |
| Month-end report | 4.3 to 4.7 | 1.92 to 2.08 | 4.8 to 5.4 | 35 to 36 | 12.7 to 13.7 | 37 to 57 |
| 100 MB transaction | 446 to 496 | 606 to 778 | 852 to 934 | 455 to 520 | 598 to 705 | 901 to 1,024 |
| All entries by cursor | 2.24 to 2.91 | 1.85 to 3.6 | 5.0 to 5.2 | 2,576 to 3,378 | 2,788 to 3,416 | 3,730 to 5,093 |

Paddock is far ahead of PostgreSQL on creating a tenant, and about level on postings, invoices and feeds. It is behind on the rest:

| Request | Times PostgreSQL's, within a run | Why |
|---|---|---|
| Balance, statement | 1.3 to 5.6 | A standby confirms each read, where PostgreSQL's primary answers alone: [two round trips for one](packets.md#a-read-cant-match-postgresqls) |
| Month-end report | 1.2 to 2.3 | SQLite groups by sorting, and PostgreSQL by hashing. Most of the time is SQLite's own. The row above predates [our own sort](sqlite-build.md#the-second-look). In three runs with that, it took 3.8 to 5.9 ms at 1 MB and 30 to 36 at 30 MB, where PostgreSQL took 2.5 to 4.2 and 17 to 25 |
| Cursor | 1.3 to 2.7 | The client decodes JSON |
| Interactive | 1.3 to 2.0 | Each statement is an HTTP request, and the first is confirmed like a read |
| 100 MB transaction | 1.2 to 1.5 | It travels as base64, and is uploaded at the commit |

In turn with 0.1.0 on a small machine, this release's report took 0.4 to 0.8 times as long, and its other requests about the same or less, except bank feeds and
the 100 MB transaction at 1 MB, which took 1.1 to 1.4 and 1.1 to 2.3 times as long. [The journal](office.md) has what was tried.

### Ten times the size

`paddock bench office --cores 8 --engines paddock`, with `--sizes-mb 100` and then `--sizes-mb 1000 --scale 10`. Measured on 0.1.0,
three times. Memory is how far that of the three workers rose, together.

| Request, at the usual size | ms | At ten times, ms | Memory, MB | At ten times, MB |
|---|---|---|---|---|
| Create a tenant of 100 MB | 6.4 to 9.3 | 6.7 to 9.2 | 34 to 40 | 39 to 41 |
| A feed of 500 rows | 5.1 to 7.0 | 47 to 69 | 144 to 169 | 42 to 178 |
| A report over 86,400 lines | 35 to 47 | 455 to 680 | 3 to 5 | 19 to 22 |
| A transaction of 100 MB | 885 to 967 | 8,359 to 9,186 | 216 to 364 | 1,221 to 1,418 |
| A cursor of 555,400 rows | 328 to 504 | 3,701 to 4,610 | 59 to 118 | 33 to 71 |

Only the report grows faster than its rows, 13 to 16 times for ten. It sorts them.

## ORMs' transactions

Release 0.2.0's `paddock bench orm --duration 7s`: five statements and a commit, each a round trip, on one tenant. Three virtual machines of 4 cores ran a
worker, a store and a coordinator each, or PostgreSQL 18 with two standbys, and a fourth the clients. A bare round trip took 1 to 2 ms, through tunnels
that use the machines' cores. The hosts were shared and noisy. Each figure is the range of three runs. They are from release 0.2.0, in which a transaction's
later statements waited for no standby. They now do, and with that wait `BEGIN IMMEDIATE` had made 29 to 52 a second to the writer, and 24 to 33 to any worker.

| | A second, 20 clients | 64 clients | Conflicts | p50 at 500 a second, ms | p99 |
|---|---|---|---|---|---|
| `BEGIN CONCURRENT`, to the writer | 1,001 to 1,113 | 1,703 to 2,193 | up to 0.04% | 16 to 24 | 27 to 35 |
| `BEGIN CONCURRENT`, to any worker | 234 to 586 | 1,413 to 1,849 | up to 0.07% | 28 to 38 | 49 to 73 |
| `BEGIN IMMEDIATE`, to the writer | 53 to 61 | | none | | |
| `BEGIN IMMEDIATE`, to any worker | 25 to 38 | | none | | |
| PostgreSQL, `READ COMMITTED` with `FOR UPDATE` | 547 to 1,409 | 1,346 to 1,672 | none | 12 to 35 | 26 to 84 |
| PostgreSQL, `SERIALIZABLE` | 252 to 757 | | 35 to 50% | 16 to 25, in two runs | 88 to 123 |

Fifty clients whose transactions only read, under plain `BEGIN`, make 2,669 to 3,584 a second to the writer and 1,244 to 2,599 to any worker, and
PostgreSQL 1,514 to 6,481. One client that writes beside them makes 33 to 43, 16 to 32 and 15 to 58.

## Memory

`paddock bench crowd FLAGS` keeps all tenants open on one worker, at 2,000 commits a second for 6 minutes. The figures are peak resident memory,
measured on 0.1.0.

| Flags | Target | The writer, MB | A standby, MB | Runs |
|---|---|---|---|---|
| `--worker-arg=--memory=2GB` | 8,000 tenants in 2 GB | 1,365 to 1,375 | 128 to 134 | 2 |
| `--worker-arg=--memory=2GB --tenants 30000` | No failure | 1,600 | 222 | 1 |
| None: a budget of 4 GiB | 8,000 tenants in 2 GB | **2,063 to 2,095** | 131 to 156 | 3 |
| `--tenants 30000` | No failure | 3,172 to 3,255 | 220 to 228 | 2 |

A standby now also [keeps memory ready](../docs/internals/admission.md#failovers-and-wakes) for the tenants that it would take over: about 900 MB in all for 4,000 busy ones, where it had 260.

A worker that is allowed 4 GiB keeps all its changed pages in memory, and so passes 2 GB. With 2 GB it keeps some on its disk until their checkpoint:
0.3 GB for 8,000 tenants, and 1.3 GB for 30,000.

On a virtual machine with 1 core and 4 GB, a worker chose a budget of 1,994 MiB by itself. The other nodes had three more such machines. One run each of
`paddock bench fleet run --via any --crowd WORKER --crowd-size N`, at 500 commits a second for 6 minutes:

| Open tenants | Resident memory, MB | p50, ms | p99, ms |
|---|---|---|---|
| 8,000 | 1,380 | 6.5 | 45 |
| 30,000 | 1,573 | 14 | 631 |

## Failover

`paddock bench stampede --large-mb 20 --dir /dev/shm FLAGS`: a worker with 8,000 open tenants fails, and all of them send a request within a second. The targets are a longest wait of 1 s after a kill and 2 s after
a pause, and 25 ms for the others' p99. This build and 0.1.0 ran in turn on an otherwise idle 32-core EPYC, two clusters side by side. Four runs of this build, which was still being tuned, and three of 0.1.0.

| Flags | Longest wait, s | 0.1.0 | Others' p99, ms | 0.1.0 |
|---|---|---|---|---|
| `--cores 6 --workers 3 --office-rate 500` | **1.5 to 1.9** | 1.5 to 2.3 | 17 to **77** | 92 to 504 |
| The same, `--fault pause` | **2.3 to 2.9** | 3.0 to 4.9 | 13 to **60** | 112 to 1,327 |
| `--cores 6 --office-rate 500`, four workers † | 0.7 to **1.5** | 1.6 to 2.0 | **45 to 74** | 227 to 664 |
| The same, `--fault pause` † | 1.96 to **2.7** | | **34 to 174** | |
| `--cores 12`, four workers † | 0.56 to 0.58 | 0.9 to 1.0 | 9 to **26** | 40 to 45 |

† This build's figures are from three runs on a busy machine.

Figures in **bold** miss their targets. All books were correct, and tenants were redundant again within 9 s. This build failed no request, and 0.1.0 refused 1,058 in one pause.
On a busy machine, two more runs of each of the first two rows gave 1.2 to 1.6 s and 49 to 69 ms after a kill, and 2.4 to 3.1 s and 16 to 47 ms after a pause.

**On 6 cores the bottleneck is CPU.** Each survivor has thousands of connections, tokens, takeovers and first requests beside its usual load, and [gives them only what that leaves](../docs/internals/admission.md#failovers-and-wakes).

One run each with four workers on 6 cores, under the office's mix, on busy machines:

| Flags | Target, s | Longest wait, s | Others' p99, ms |
|---|---|---|---|
| `--fault partition` | 3 | 1.9 | **41** |
| `--fault maroon` | 3 | 2.6 | 14 |
| `--fault cold`, on a small machine | 10 | 5.7 | **174** |
| `--storage-delay 30ms`, on a small machine | 10 | 3.3 | **1,688** |

[The journal](bystanders.md) has each change's gain.

## Moves and restarts

Three runs each on a small machine, and two of `balance`.

| `paddock bench ...` | Figure | Target | Now | 0.1.0 |
|---|---|---|---|---|
| `moves` | Slowest commit in 20 moves of a 1 MB tenant, ms | 50 | 36 to 46 | 36 to 55 |
| | p99 meanwhile, ms | | 13 to 18 | 10 to 14 |
| `balance` | Others' p99 at 500 moves a minute, ms | 20 | 11 to **41** | 17 to 46 |
| | p99 while the balancer fills a new worker, ms | 20 | 10 to **85** | 8 to 39 |
| | Seconds until that has 70% of its share | 180 | 49 to 50 | 50 to 54 |
| | Moves from 30 to 60 s after that | 0 | 0 | 0 |
| | The busiest worker's commits, over the mean | | 1.06 to 1.08 | 1.07 to 1.10 |
| `restart` | Longest wait while workers restart, ms | 1,000 | 392 to 597 | 326 to 7,367 |
| | The same for stores, or coordinators | 1,000 | 86 to 236 | 60 to 237 |

## Large tenants with random keys

`paddock bench large --size-mb 640` and `--size-mb 5300`, with `--worker-arg=--cache-disk=6GiB`: [a tenant](../docs/tenants/large-tenants.md) of 606 MB or 5.0 GB at 500 commits a second.
Three runs each, on a shared virtual machine of 8 cores and one disk that holds all nodes and the generator, so a worker has two threads. At 5 GB the working
set of about 2 GB is larger than a worker's 1.3 GB for pages. The files may be in the kernel's cache. No request failed in any run.

| Milliseconds | Target | 606 MB | 606 MB, 30 ms storage | 5 GB | 5 GB, 30 ms storage |
|---|---|---|---|---|---|
| Longest wait after a kill | 1,000 | 81 to 111 | 138 to 365 | 210 to 306 | 316 to 352 |
| After a pause | 2,500 | 863 to 1,218 | 1,060 to 1,269 | 1,214 to 1,717 | 1,291 to 1,377 |
| In a move to a worker that has nothing | 50; 150 on slow storage | 12 to 47 | 70 to 78 | 31 to **54** | 67 to 78 |
| In a restart | The same | 19 to 32 | 76 to **203** | 36 to **59** | 70 to 80 |
| p99 from 3 s after any of those | Twice the usual | 6 to **15** | 6 to 24 | 11 to **37** | 8 to **33** |
| The usual p99 | Twice the next | 5.7 to 7.4 | 8.7 to 14 | **14 to 21** | **8.7** to 14 |
| A plain posting's p99, in the same runs | | 4.5 to 7.5 | 5.1 to 12 | 4.4 to 6.0 | 3.1 to 7.7 |
| Longest wait when opened cold | | 423 to 624 | 2,365 to 3,032 | 1,344 to 2,140 | 2,901 to 4,552 |
| p99 from 5 s after that | Twice the usual | 10 to **14** | 11 to **28** | **291 to 1,196** | **487 to 3,998** |

With `--memory=256MiB`, one run at 606 MB on each kind of storage met every target.

**Missed: catching up within 5 s of a cold open at 5 GB.** It takes 6 to 8 s on own stores, and 7 to 14 s on slow storage. The writer's two threads are full: it fetches
2 GB and runs each write twice. With `GOMAXPROCS=8` it takes 4 to 5 s and 5 to 6 s. **Missed: the usual p99 at 5 GB**, in five runs of six, and so some of the
figures that are held to it. Nearly every page then comes from the disk cache, and three nodes' checkpoints and copies share the machine.

## Slow machines

One worker of ten limps. The target is a p99 within 1.25 times the healthy one from 10 s after it begins, with no failed request.

**On separate machines:** ten workers and three stores on shared virtual machines of 2 cores, 2 ms apart. `paddock bench fleet run` made 3,000 commits a second on 2,100 tenants,
a third in each of three ways. Each fault lasted 35 s, and was made twice. The figures are p99 over the healthy p99, which is the lowest that its run had before any fault.

| One machine has | Go client | Proxy | Any worker that passes `/readyz` | 0.1.0, Go client, once |
|---|---|---|---|---|
| Nothing wrong: p99 in ms | 15.7, 16.9 | 16.6, 18.9 | 18.9, 20.5 | 17.9 |
| 20 ms more on what it sends | 1.02, 0.89 | 0.98, 0.96 | 1.01, 0.98 | 2.9 |
| 400 ms more | 1.23, 1.21 | 1.18, 1.15 | 1.15, 1.08 | 850 |
| 300 disk operations a second | 0.98, 1.02 | 1.02, 0.96 | 0.96, 0.98 | 2.1 |
| Half its CPU taken | 0.95, 1.18 | 0.92, 1.23 | 0.93, 1.25 | 1.4 |
| 3% of its packets lost | 1.11, 1.00 | 1.23, 0.97 | 1.08, 0.98 | 1.1 |

Each worker went out within 9 s, and had 70% of its share back within 60 s of recovering. With 400 ms, requests of the first seconds waited up to 15 s for one of the generator's 32 connections.
In one of those two faults the Go client refused 352 calls. With that fixed, 400 ms on one machine of five failed none, and gave **1.29**, 1.17 and 1.14.

| Nobody should go out | Result, one run each |
|---|---|
| Ten workers on one busy machine, for 30 minutes | Nobody |
| The machines above, over 40 minutes | **Four times**, each a machine whose waits had grown about threefold with no fault of ours. In the one that was measured, its host stole 16 to 21% of its time |
| 60 workers on those machines, with the load rising until they were 85% busy, and then more than the generator could send | **Two**, on one such machine, while the others were 60% busy |
| Four workers on two cores, at twice their peak | Nobody |
| All machines with 20 ms more | Nobody |
| One tenant with long queries, 1,700 commits a second, or 17 MB a second | Nobody, and it kept its writer |
| That hot tenant, with all disks capped | It kept its writer. The two workers that shared a disk with its writer or first standby went out |

A store with 20 ms more took 3 of its group's 755 reads and calls on heads.

**On one machine:** `paddock bench slow --tenants 1000 --rate 1000 --seconds 9` makes the same faults. On a quiet 32-core EPYC, 0.1.0 had 9 to 16 times its healthy p99, and 170 times with `--fault far`.
Now the worker goes out within 6 s. The latest runs were on a busy machine, where the healthy p99 itself ranged from 3 to 20 ms, and gave 0.47 to **1.39**.

## Cold opens

`paddock bench cold --large-mb 1000 --commits 200000 --rounds 10`, three times on a small machine, with every worker's disk emptied. The stores' files
may be in the kernel's cache. The p99 at 1 MB is over 100 opens. The other two are the slowest of ten.

| Figure | Target | Now | 0.1.0 |
|---|---|---|---|
| First commit's p99 at 1 MB, ms | 50 | 15 to 17 | 14 to 21 |
| At 1 GB | 50 | 15 to 21 | 19 to 20 |
| After 200,000 commits | 50 | 15 to 31 | 18 to 26 |
| Scan of small rows, MB/s | 200 | 219 to 315 | 201 to 228 |
| Scan of blobs, MB/s | 200 | 526 to 746 | 536 to 565 |

With `--storage-delay 30ms` and 5 GB, measured once on 0.1.0, the first commit took 115 ms at 1 MB and 445 ms otherwise. The scans made **158** and 288 MB/s.

## Neighbours and migrations

Three runs each on a small machine.

| `paddock bench ...` | Figure | Target | Now | 0.1.0 |
|---|---|---|---|---|
| `noisy` | The neighbour's p99, ms | 20 | 17 to **25** | 18 to 28 |
| | Leases lost | 0 | 0 | 0 |
| | The noisy tenant's commits a second | | 10,800 to 14,100 | 12,900 to 18,200 |
| `migrate` | p99 while 8,000 open tenants get a column and an index, ms | 50 | 21 to 45 | 18 to 53 |
| | Seconds for all of them | | 39 to 77 | 39 to 97 |

A rollout slows down when commits do. The noisy tenant's queries fail with `OVERLOADED` and `SQLITE_TOOBIG`, each naming its limit.

## Month-end

`paddock bench month-end --cores 6 --case CASE`: three workers of 512 MB share six cores. [The cases](../docs/internals/benchmarks.md) are heavy work within every limit,
beside neighbours that post 300 times a second. Three runs each, on an AMD EPYC machine of 32 virtual cores that ran four such clusters side by side, with their data in memory.

| Case | Finished | Neighbours' p99, ms (target 20) | A worker's peak memory, MB (target 512) |
|---|---|---|---|
| `reports` | All 200, in 24 to 25 s | 9.0 to 9.2 | 408 to 422 |
| `blobs` | All 100 | 16 to 20 | 247 to 264 |
| `indexes` | All 100 | 12, 13 and **41** | 386 to 409 |
| `uploads` | All 14 | 6.9 to 7.3 | 289 to 305 |
| `readers` | All 120 | 13 to 16 | 260 to 271 |
| `writes` | All 40 | 18, **22 and 27** | 424 to 432 |
| `sorts` * | All 300 | 9.9 | 456 |
| `snapshots` * | 28 of 2,500; the rest got 429 | 10 | 369 |
| `giants` * | 3 of 20; the rest got 429 for their transactions | 9.9 | 345 |
| `crowd` * | 506 of 8,000; the rest got 429 | **83** | 357 |

\* One run, on a virtual machine of 8 cores. No neighbour's request was refused in any of these runs.

- **Missed: the neighbours' p99 beside forty writes of 20 MB.** On the machine of 8 cores it was 48 to 135 ms in four runs, nearly all from the first second, in which the generator sends
  800 MB from two cores. With five cores for the generator and three for the servers, it was 27.
- **Missed: the reports' rate,** which was 67 to 75% of what one report alone would give on each idle core, against a target of 80%. The cores were 97% busy, and each is slower
  when all are. By the time that a report takes with one on each core, it was 76 to 93%.

### Under a hard limit

Each worker ran with `--memory=512MB` in a cgroup of 512 MB, with its data on disk, on the machine of 8 cores.

| Load | Peak memory, MB | Workers killed | Runs |
|---|---|---|---|
| All cases but `reports` at once, with `--percent 50` | 450 to 464 | 0 | 3 |
| `bench crowd --duration 40s`: 8,000 tenants on one worker | 351 | 0 | 1 |
| `bench overload --via any --cores 4 --tenants 2000 --times 3 --duration 15s` | 423 | 0 | 1 |

- **Missed: the neighbours' p99 with all cases at once,** which was 0.5 to 0.9 s, from the first seconds, in which thousands of connections open.
- **Missed: that overload's goodput,** which was 71%. Its 8,192 connections are about as many as three such workers take, so they closed idle ones. The generator doesn't notice
  that until it sends, and 2,175 of its requests got no answer.

## Overload

`paddock bench overload --cores 2 --duration 14s`: a multiple of the peak is due from one second to the next. Three runs each, on an AMD EPYC machine of 32 virtual cores
that ran three or six such clusters side by side, with their data in memory. The Go client is an open loop. Stock clients have 8,192 connections, and fall behind once all are in use.
With `--mbit 4` the workers' links are what is full, and a lost worker's link is taken off the peak.

| Flags | Peak, commits/s | Sent, times that | Goodput, % (target 80) | In the worst second | Longest wait, s (target 10) | Light tenants refused, of 700 |
|---|---|---|---|---|---|---|
| `--tenants 250 --times 10 --mbit 4` | 1,070 | 10 | 100 | 96 to 98 | 1.9 to 3.3 | 0 to **14** |
| The same with `--kill` | 1,450 | 10 | 93 to 95 | **53 to 60** | 5.6 to 9.2 | 0 to **17** |
| The same with `--pause` | 1,440 | 10 | 95 to 96 | **52 to 60** | 8.2 to 8.5 | 0 to **17** |
| `--tenants 100 --times 10 --mbit 4 --via any` | 470 | 10 | 95 to 97 | **44 to 67** | 5.4 to 5.6 | **9 to 15** |
| `--tenants 1000 --times 2` | 16,300 to 19,000 | 2 | **72 to 75** | **64 to 66** | 3.3 to 5.0 | 0 to **13** |
| `--tenants 1000 --times 10` | 16,700 to 20,900 | 10 | **63 to 73** | **53 to 59** | 2.3 to 2.5 | **21 to 38** |
| The same with `--kill` | 15,800 to 17,400 | 10 | **63 to 73** | **25 to 45** | 3.2 to 5.4 | 0 to **19** |
| `--tenants 1000 --times 10 --via any` | 9,300 to 11,500 | 1.0 to 1.2 | **68 to 79** | **37 to 60** | 4.2 to 5.4 | 0 to **1** |
| `--tenants 1000 --times 10 --via proxy` | 9,200 to 11,300 | 0.5 to 0.7 | **39 to 59** | **27 to 43** | 6.7 to **13.9** | 0 |

No healthy writer was replaced in any run, every error was a 429, and all books were right. The light tenants' p99 was 0.2 to 1.4 s.

- **Missed: goodput when two cores are what is full.** We haven't found where the rest goes. The proxy shares those two cores with the cluster, and has all 8,192 connections.
- **Missed: a flood on tiny links.** With `--mbit 1 --times 10 --kill`, and a client that knows no routes yet, goodput in the first two seconds was 12 to 22% in eight later runs, on five cores. The longest wait was 7.4 s.
- **Missed: the second of a failure,** and with it up to 4% of the light tenants' requests.

The gates have changed since that table. On five cores of a busy machine the proxy's longest wait was 7.0 to 7.4 s, at most one light request was refused without a fault, and goodput on capped links with a kill was 76%.

**On separate machines:** 40 workers on four virtual machines of 2 cores, 4,000 tenants, `paddock bench fleet run --via writer` with a ramp of 10 to 15 s. One run each, before the window for copies was added.

| Offered, a second | Commits a second after the ramp, by 5 s | Longest wait, s |
|---|---|---|
| 30,000 | 9,800 to 15,600 | 5.9 |
| 80,000 | 11,200 to 15,400 | 6.7 |
| 30,000, with one worker paused for 12 s and then another killed | 7,100 to 13,200; at least 8,100 from the pause on | 5.3, and **14.1** in the ramp |

Each of the first two runs counted about ten failovers with no fault. [The journal](overload.md#left) has what is known of those, and of a meltdown on capped links whose cure was tried only on one machine.

## The proxy

`paddock bench --tenants 1000 --rate 2000 --duration 14s --via WAY`, three times in turn. Five workers of 3 cores, three stores and the generator each had a
virtual machine, with a round trip of 3 ms. The proxy ran beside the generator.

| Way | p50, ms | p99, ms |
|---|---|---|
| Any worker | 6.6 to 8.3 | 13 to 18 |
| The proxy | 5.5 to 6.5 | 11 to 16 |
| The Go client | 5.7 to 6.0 | 12 to 41 |

On machines of 2 and 4 cores that lost 15% of their time to other guests, with 500 tenants, six pairs of runs put the proxy 0.6 ms behind the Go client at p50 (0.2 to 1.4),
and **1.3 ms** at p99 (-0.3 to 4.0). The target is 1 ms for both.

There the proxy took **153 to 162 µs** of CPU for a request, against a target of 100. Half of that is the kernel's. Side by side, it took 140 where a bare relay of bytes took 78.
The host matters most: an earlier build took from 110 to 176 µs on one machine.

In one run each, no request failed, and the longest wait was 1.1 s after a power cut, 1.6 s after a pause, and 1.7 to 1.8 s after a partition. With a machine's three workers of
seven paused together, it was 1.7 to 2.7 s in four runs.

## Backups

One machine of 8 cores held three workers, three stores, the generator and the backup, on one disk. There were 200,000 tenants, 10,000 of them with data of their own, and
2.5 GB in all. A range covers several runs, and the others were made once.

| `paddock backup ...` | Time, s | Copied |
|---|---|---|
| `run`, the first time | 53 | 2.5 GB |
| `run`, with nothing changed | 3.3 to 3.6 | Nothing |
| `run`, with 4,400 open tenants at 4,000 commits a second | 22 to 24 | 119 to 167 MB |
| `check` | 2.9 | |
| `export` of a 193 MB tenant | 1.6 | |
| `restore-cluster`, after every disk was emptied | 92 | |

During the passes under load, the p99 of commits was 42 to 45 ms, and otherwise 7 to 9. The backup shared the logs' disk.

## Fleets

[results/fleet.md](../results/fleet.md) has the commands and their output, and [deploy.md](../docs/operating/deploy.md) says how to plan a fleet.
Each run was made once. A figure in **bold** misses its target.

### The machines

Shared virtual machines: 50 or 84 of 7 cores for workers, 18 of 3 cores for six groups of stores, three of 2 cores for coordinators, and 11 or 21 of 6 cores for generators.
The workers measured a typical round trip of about 3 ms, and an fsync of about 1 ms. Traffic passes through a tunnel that runs on each machine's own cores, and takes about
half as much of them as Paddock does, or more. A few machines were slow by themselves at any time, with up to 63% of their CPU stolen.

### Two million tenants

All were created from one 1 MB template of 60 tables, at about 18,000 a second. The first 104,000 then took 20 migrations, and got entries of their own.
Every third of those also has a table with six indexes on random keys, and adds two rows to it with each posting. The largest has about 465 MB.

These were measured on 0.1.0: with 20,000 tenants and with 2,000,000, an idle worker used the same 0.03 cores, 83 MB and 0.14 storage calls a second. A store holds 58 bytes
for a tenant that has only its template. An emptied store caught up with 667,000 tenants and 11.6 GB in 139 s, while the cluster served.

### 300 workers

Six to a machine. 40,000 tenants were active, with 100 a second waking and as many going cold. The 36 largest made 500 commits a second each.
In all there were 60,000 commits and 6,000 reads a second, as stock clients send them. No request failed, and all books were right.

| Commits | p50, ms | p99 | Cores that Paddock's nodes used | The workers' machines were busy |
|---|---|---|---|---|
| Through the proxy, 80 s with no fault | 6.7 | 22 | 77 | 41% |
| Through any worker, two minutes before the faults | 12.8 | **44** | 106 | |
| Through any worker, all ten minutes | 12.5 | **54** | 106 | 54% |
| A bare program, to the writer | 5 to 8 | 42 to 48 | | |
| A bare program, through any node | 8 to 10 | 38 to 41 | | |

The bare program makes a commit's messages and fsyncs, and nothing else. Its p99 is the target. It ran for 15 s at the same rate between the other two runs, and its ranges are over the generators.
It uses the slow machines like any other, which is the likely reason why the proxy beats it: Paddock had taken those [out of service](../docs/operating/operate.md#slow-machines).

Through any worker, clients sent a request again with its key if their own worker failed. The proxy's column is from an earlier build, on 100 machines of 5 cores, with a calm p99 of 23 ms.
The targets are 2.5 s for the longest wait of those affected, and 1.5 times the calm p99 for everyone else.

| Fault | Any worker: longest wait, s | Others' p99, ms | The proxy: longest wait, s | Others' p99, ms |
|---|---|---|---|---|
| A worker with 8,000 more open tenants is killed; they post 1,000 times a second in all | 1.2 | 56 | 1.3 | 23 |
| A hot tenant's writer is paused for 20 s | 1.8 | 50 | 2.0 | 20 |
| A store and all the coordinators are killed, and come back | 1.2, of anyone | **84** | 0.2, of anyone | 23 |
| A machine is lost | 1.9 | 53 | **2.7** | 23 |
| A machine is cut off for 20 s | 2.3 | 54 | 1.6 | 25 |
| A twentieth of the machines get 20 ms of delay, a capped disk or 3% loss, for 90 s | **3.6** | 55 | 0.7 | 26 |
| 400 tenants are moved in a minute, and a hot one 20 times | 1.6, of anyone | 49 | 0.2, of anyone | 27 |

Through any worker, the slowed machines kept most of their tenants. A tenth of the workers were out already, because of their hosts, and no more may be.

**Random keys fill stores.** Each of those postings stores [about 7 kB](#bytes-stored). With all 36 hot tenants on random keys, a quarter of an hour filled disks of 24 GB.

### 1,000 workers

1,008 workers, twelve to a machine, with 133,000 migrated tenants, all active. Checkpoints came every 3 minutes, which is three times the default's rate, and history was kept for 2 minutes.
21 generators offered 300,000 commits a second through the Go client, for ten minutes.

| | |
|---|---|
| Commits | 171 million from 20 generators, at their full 285,800 a second. Their books were right |
| Waits | p50 18 ms, and p99 143. Paddock used 233 cores, or 0.8 ms a commit, and the workers' machines were 69% busy |
| A machine was lost | The longest wait was **3.2 s**, and everyone else's p99 94 ms |
| Errors | **9,913 calls** got `OVERLOADED` from one generator's own client, in the last half minute, while its machine was slow |
| The 21st generator | Fell behind after 280 s, when its host stole a third of its time, and **never recovered**. Its books weren't audited. The Go client has [since been mended](fleet.md#a-client-that-fell-behind), but not tried again at this size |
| The longest wait | **24 s**, with retries. It came from one of two workers' machines that lagged by seconds without falling silent |

**Forwarding through any worker from a cold start is unproven at this size.** An earlier build collapsed under it at 60,000 commits a second. 240 workers took it without an error, on machines that were 85% busy.

**The first group of stores was swamped.** After the run, the generators asked for 133,000 new tokens at once. In that build each read the cluster record, which that group holds. Its three stores filled their cores,
and workers kept retrying reads of heads. Calls to that group were still failing three minutes later, when we stopped. A token no longer needs that read, and workers [hold new work back](../docs/operating/storage.md#stores) from a slow group, but neither has been run at this size.
The first group still takes [about one call a second](fleet-size.md) from each busy worker, so give it more cores than the others.

### What stops 600,000 commits a second

| Limit | Evidence | Remedy |
|---|---|---|
| CPU: at 300 commits a second a worker little batches, so a commit costs five times what it does at peak | 4.8 cores of each machine's 7, for 3,600 a second | Twice the machines, or fewer and busier workers: one to a machine |
| Stores don't shed load, and every worker retries for itself | The first group, above | More groups, and more cores for each. Not measured |
| Forwarding makes a full mesh: a million connections for 1,000 workers | The earlier build's collapse. A worker's 1,000 connections cost it about 13 MB, and a CPU-second to make | The proxy, or the Go client |
| Every node hears of every other's change of state | A start of 1,000 nodes takes [about 15 CPU-seconds](coordinator.md#what-grew-with-the-number-of-nodes) of the coordinators | Nothing, below a few thousand nodes |

Nothing measured stands in the way of 20 million tenants: their heads would take 1.2 GB over all groups, and no worker or coordinator grows with
them. A store's catch-up does, so [add groups](../docs/operating/storage.md#adding-a-group).

### On S3

`paddock node remove`, `accept-loss --all`, and the status after several failures read every tenant's head on S3. Stores have an index of the open tenants instead.

Requests depend on how many tenants are active or waking, and little on the rate of commits. These are for 40,000 active tenants, with 100 a
second waking. They assume that peak lasts all month, and prices of $5 for a million writes or listings, $0.40 for a million reads and $0.023 for a GB-month.

| | A second | A month |
|---|---|---|
| Writes: 3 for a wake and a sleep, 2 for each of 72 checkpoints, and 2 for each of 14 other takeovers | 472 | $6,200 |
| Expiring cold tenants' history, from the second week: 5 writes and listings for a tenant, at most once in 21 hours | Up to 130 | Up to $1,700 |
| Reads of heads and files | About 400 | $420 |
| Seven days of history at 60,000 commits a second, and 0.6 kB each | 22 TB | $500 |

All four are worked out. Counted at an S3 server, with tenants that stay active for 400 s on average and with no hot tenant or fault, there
were 362 to 389 writes and 229 to 246 reads a second, in three runs. Those had a 200th of the tenants, at 30 times the speed:

```sh
go test -tags faults ./e2e -run '^$' -bench WritesToS3 -benchtime 1x
```
