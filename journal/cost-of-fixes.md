# What the fixes cost

The last two sections time [the fixes since 0.3.0](#the-fixes-since-030) and [those since 0.4.0](#the-fixes-since-040). The others are about earlier ones.

Many fixes since 0.2.0 (`98a7e9d`) touch the commit path, so it was timed against `5ce4806`. The posting shows no cost that these runs can tell from noise.
Transactions that send a statement at a time do: concurrent ones make 0.77 times as many commits, and immediate ones 0.92 times. [Later fixes](#the-later-fixes) cost a few percent more, and [the last section](#all-fixes-against-020) has the sum. Nothing was tuned or profiled.

## Method

An idle virtual machine of 32 cores (AMD EPYC, on a shared host) held all nodes and the generator, with their data on one ext4 disk. The two builds took turns, three times,
0.2.0 first, with no warm-up round. Each ran its own generator, whose benchmark code is the same in both. A run was:

```sh
go build -o bin/paddock ./cmd/paddock   # once for each build
bin/paddock bench --tenants 2000 --clients 512 --warmup 3s --duration 8s --cores 8 --dir "$PWD/bdata"
bin/paddock bench --schema migrated --tenants 1000 --clients 512 --warmup 3s --duration 8s --cores 8 --dir "$PWD/bdata"
bin/paddock bench --tenants 2000 --rate 5000 --warmup 3s --duration 8s --cores 8 --dir "$PWD/bdata"
bin/paddock bench orm --modes immediate,concurrent --rate 0 --duration 6s --cores 8 --dir "$PWD/bdata"
```

All requests went to a random worker. The ORM's loads are closed loops of 20 clients on one tenant.

## Every run

Runs are in order, and the ratio is of the medians, after over before. No request failed, and all books were correct. At most 0.02% of concurrent transactions conflicted.

| Load | Figure | Before: `98a7e9d` | After: `5ce4806` | Median before | Median after | Ratio |
|---|---|---|---|---|---|---|
| Plain, at peak | Commits a second | 37,562; 46,975; 45,139 | 40,318; 46,240; 45,960 | 45,139 | 45,960 | 1.02 |
| | p50, ms | 12.67; 10.37; 10.88 | 12.03; 10.49; 10.62 | 10.88 | 10.62 | 0.98 |
| | p99, ms | 32.51; 23.55; 23.81 | 27.39; 23.81; 24.32 | 23.81 | 24.32 | 1.02 |
| | Longest wait, ms | 59.73; 54.42; 52.37 | 45.26; 61.97; 51.95 | 54.42 | 51.95 | 0.95 |
| | CPU µs a commit | 188.8; 163.0; 170.5 | 185.7; 166.9; 167.1 | 170.5 | 167.1 | 0.98 |
| Migrated, at peak | Commits a second | 40,882; 46,334; 42,608 | 41,524; 47,594; 47,866 | 42,608 | 47,594 | 1.12 |
| | p50, ms | 11.65; 10.49; 11.52 | 11.65; 10.24; 10.24 | 11.52 | 10.24 | 0.89 |
| | p99, ms | 29.95; 23.55; 25.34 | 27.39; 23.04; 22.78 | 25.34 | 23.04 | 0.91 |
| | Longest wait, ms | 63.22; 48.95; 52.55 | 59.48; 59.83; 44.45 | 52.55 | 59.48 | 1.13 |
| | CPU µs a commit | 175.6; 166.7; 181.2 | 182.9; 162.4; 160.9 | 175.6 | 162.4 | 0.92 |
| 5,000 a second | Commits a second | 5,033; 5,019; 5,008 | 4,956; 5,032; 5,008 | 5,019 | 5,008 | 1.00 |
| | p50, ms | 1.58; 1.61; 1.52 | 1.66; 1.52; 1.47 | 1.58 | 1.52 | 0.96 |
| | p99, ms | 2.88; 2.94; 2.75 | 2.88; 2.81; 2.81 | 2.88 | 2.81 | 0.98 |
| | Longest wait, ms | 6.80; 5.22; 6.46 | 5.82; 5.04; 11.90 | 6.46 | 5.82 | 0.90 |
| | CPU µs a commit | 602.1; 559.3; 579.6 | 646.2; 554.4; 560.1 | 579.6 | 560.1 | 0.97 |
| ORM, immediate | Commits a second | 352; 373; 370 | 339; 336; 360 | 370 | 339 | 0.92 |
| | p50, ms | 56.83; 53.25; 54.27 | 58.88; 58.88; 55.30 | 54.27 | 58.88 | 1.08 |
| | p99, ms | 68.61; 63.49; 59.90 | 69.63; 72.70; 66.56 | 63.49 | 69.63 | 1.10 |
| | Longest wait, ms | 70.25; 70.41; 62.67 | 70.10; 75.17; 67.54 | 70.25 | 70.10 | 1.00 |
| ORM, concurrent | Commits a second | 2,944; 3,082; 3,102 | 2,373; 2,362; 2,428 | 3,082 | 2,373 | 0.77 |
| | p50, ms | 6.72; 6.40; 6.33 | 8.32; 8.45; 8.19 | 6.40 | 8.32 | 1.30 |
| | p99, ms | 10.49; 9.86; 9.86 | 12.29; 11.52; 11.52 | 9.86 | 11.52 | 1.17 |
| | Longest wait, ms | 19.70; 15.25; 15.11 | 19.20; 16.87; 19.17 | 15.25 | 19.17 | 1.26 |

- **Concurrent transactions are clearly slower.** The ranges are far apart.
- **Immediate ones are probably slower.** They lost in each round, by 3 to 10%, but the ranges overlap.
- **The posting's ratios are no gain.** At peak, one build's runs differ by up to a quarter, and the ranges overlap. There the first round was the slowest for both builds, and in it the
  machine's cores waited longest for the host: 2.9 and 2.0 s, against at most 0.7 s later. A cost of a few percent would not show.

## Which fix costs what

These are **unmeasured guesses**: no fix was timed alone here.

| Figure | Likely cause |
|---|---|
| Concurrent: 1.9 ms more at p50 | [A standby confirms each statement](bugs/replaced-writer-serves-reads.md) (`70f4b17`), where a snapshot was proved once. Twenty clients that each wait longer make fewer commits |
| Immediate: 0.25 ms more for each turn | The same fix, whose waits are inside the write turn. Why it adds less than to a concurrent transaction is unknown; the cluster is far less busy |
| The posting: level | It is one request, whose commit already waited for a standby. The added checks of tokens (`d161b6a`, `d5e857b`), and reading the log back (`cf092d4`), are probably too small to see |
| Migrated: no loss | [Virtual tables no longer pass between tenants](bugs/shared-statement-corrupts-full-text-index.md) (`435e18d`), but the posting never uses the FTS5 table, so it probably never pays |

## What this doesn't show

- The cost to a commit that uses an FTS5 table. The migrated schema only has one.
- The confirmations' cost over a real network, where each round trip to a standby is longer than on loopback.
- Timed checkpoints and compaction, since the windows are seconds long, or 8,000 tenants.
- Reads, cursors, large transactions or failovers.

## The later fixes

`5938678` adds the log's beacons, the counting of receipts and unsaved pages, dates with two ends, statements with literals kept apart, and a watch on rowids. It was timed against `677cc5f`,
which has the fixes above, by the same method without the migrated load. No request failed, and all books were correct.

| Load | Figure | Before: `677cc5f` | After: `5938678` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 40,707; 44,636; 41,877 | 39,490; 40,709; 42,003 | 0.97 |
| | p99, ms | 29.70; 24.32; 26.88 | 28.16; 27.14; 26.11 | 1.01 |
| | CPU µs a commit | 184.6; 170.0; 184.0 | 193.6; 189.6; 182.7 | 1.03 |
| 5,000 a second | p50, ms | 1.58; 1.60; 1.61 | 1.68; 1.77; 1.58 | 1.05 |
| | p99, ms | 3.07; 3.10; 2.94 | 3.20; 3.07; 2.94 | 1.00 |
| | CPU µs a commit | 592.2; 568.3; 596.9 | 614.6; 697.7; 620.1 | 1.05 |
| ORM, immediate | Commits a second | 329; 346; 320 | 368; 303; 303 | 0.92 |
| ORM, concurrent | Commits a second | 2,268; 2,268; 2,264 | 2,320; 2,370; 2,090 | 1.02 |
| The audit of 2,000 books | Tenants a second | 7,763; 8,145; 7,974 | 6,303; 5,789; 6,095 | 0.76 |

A commit probably takes 3 to 5% more CPU: at 5,000 a second the ranges don't overlap. The audit's reads are clearly slower, perhaps because [SQL with literals is now prepared for each tenant](bugs/timing-confirms-anothers-literals.md).
Not timed: the further call to storage in each cold open, and the audit log's fsyncs in administrative calls.

## The fixes of txids, keys and admission

`2aaa43c` adds an exact `Paddock-Txid`, a bounded index of keys, new rules of admission, notes of the log's position and a watch on lookups by rowid. It was timed against `98a7e9d` itself, by the same method without the migrated load.
No request failed, and all books were correct. The host was busy: in 0.2.0's first run the cores waited 107 s for it, and at most 11 s in any other.

| Load | Figure | Before: `98a7e9d` | After: `2aaa43c` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 34,311; 32,152; 37,038 | 30,700; 33,280; 38,401 | 0.97 |
| | p99, ms | 37.38; 38.91; 35.33 | 43.01; 38.91; 32.26 | 1.04 |
| | CPU µs a commit | 200.8; 211.5; 188.5 | 225.3; 209.5; 187.4 | 1.04 |
| 5,000 a second | p50, ms | 6.66; 1.94; 1.63 | 2.05; 1.87; 1.65 | 0.96 |
| | p99, ms | 100.35; 4.54; 3.20 | 3.81; 3.81; 3.13 | 0.84 |
| | CPU µs a commit | 685.1; 727.8; 608.6 | 767.0; 685.4; 607.8 | 1.00 |
| ORM, immediate | Commits a second | 58; 292; 365 | 244; 251; 323 | 0.86 |
| ORM, concurrent | Commits a second | 1,674; 2,820; 2,999 | 1,958; 2,149; 2,401 | 0.76 |
| The audit of 2,000 books, after the peak | Tenants a second | 6,127; 6,822; 7,422 | 6,059; 5,951; 5,307 | 0.87 |

The posting is level within the noise, and its better p99 is that of the disturbed run. In the two undisturbed rounds, immediate transactions made 0.86 and 0.88 times as many commits, and concurrent ones 0.76 and 0.80.

## The fixes of hung disks, cursors and receipts

`44ff3c0` adds a txid to the receipts of writes that change nothing, a watch on reads of the disk, and bounds on cursors' parts. It was timed against `d491e2d`, by the same method, at peak and with the ORM.
No request failed, and all books were correct. These runs can't tell any cost from noise. Bodies over 64 KiB, whose temporary files now give up on a hung disk, were not timed.

| Load | Figure | Before: `d491e2d` | After: `44ff3c0` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 39,646; 40,126; 46,321 | 43,042; 41,353; 45,545 | 1.07 |
| | p99, ms | 32.77; 28.41; 24.32 | 26.11; 26.88; 24.06 | 0.92 |
| | CPU µs a commit | 192.1; 191.9; 166.6 | 177.4; 186.4; 169.6 | 0.92 |
| ORM, immediate | Commits a second | 310; 328; 345 | 317; 318; 321 | 0.97 |
| ORM, concurrent | Commits a second | 2,364; 2,362; 2,583 | 2,427; 2,378; 2,339 | 1.01 |

## The fixes of page reads and kept answers

`c4cd327` reports the pages that SQL reads, and moves kept answers to disk when memory is short. It was timed against `7ae5024`, by the same method, at peak and with the ORM.
No request failed, and all books were correct. Every pair of ranges overlaps, though immediate transactions were slower in each of the three rounds.

| Load | Figure | Before: `7ae5024` | After: `c4cd327` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 43,099; 42,069; 40,680 | 42,453; 44,028; 40,492 | 1.01 |
| | p99, ms | 26.88; 27.14; 27.39 | 26.11; 24.83; 27.65 | 0.96 |
| | CPU µs a commit | 175.6; 181.7; 189.0 | 180.4; 173.6; 190.6 | 0.99 |
| ORM, immediate | Commits a second | 359; 344; 325 | 322; 328; 312 | 0.94 |
| ORM, concurrent | Commits a second | 2,556; 2,386; 2,366 | 2,436; 2,423; 2,381 | 1.02 |

## Most fixes against 0.2.0

`ec51442` adds reports of a writer's waits, strict quoted names and a watch on `DROP TABLE`. It was timed against `98a7e9d` itself, by the same method without the migrated load.
No request failed, and all books were correct. The host was quiet: in no run did the cores wait over 0.6 s for it.

| Load | Figure | Before: `98a7e9d` | After: `ec51442` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 40,801; 43,018; 44,707 | 39,431; 42,954; 45,293 | 1.00 |
| | p99, ms | 30.46; 26.11; 25.09 | 29.95; 25.34; 24.06 | 0.97 |
| | CPU µs a commit | 174.0; 173.9; 172.0 | 186.8; 177.3; 170.3 | 1.02 |
| 5,000 a second | p50, ms | 1.53; 1.63; 1.61 | 1.70; 1.63; 1.50 | 1.01 |
| | p99, ms | 2.88; 2.91; 2.91 | 3.04; 3.13; 2.98 | 1.04 |
| | CPU µs a commit | 573.6; 611.0; 603.9 | 666.0; 604.7; 552.0 | 1.00 |
| ORM, immediate | Commits a second | 342; 347; 348 | 318; 336; 319 | 0.92 |
| ORM, concurrent | Commits a second | 2,855; 3,011; 3,039 | 2,215; 2,473; 2,387 | 0.79 |
| Creating 2,000 tenants, before the peak | Tenants a second | 2,983; 3,111; 3,189 | 2,245; 2,499; 2,465 | 0.79 |
| The audit of their books, after it | Tenants a second | 7,904; 6,796; 8,186 | 6,480; 6,825; 7,244 | 0.86 |

The posting's rate and CPU are level within the noise. The ranges don't overlap for its p99 at 5,000 a second, for both kinds of ORM's transaction, or for creating tenants.

## All fixes against 0.2.0

`a62ff01` was timed against `98a7e9d` in the same way. No request failed, all books were correct, and the host was as quiet.

| Load | Figure | Before: `98a7e9d` | After: `a62ff01` | Ratio of medians |
|---|---|---|---|---|
| Plain, at peak | Commits a second | 43,414; 45,945; 46,884 | 44,814; 44,421; 43,895 | 0.97 |
| | p99, ms | 27.39; 24.06; 23.55 | 25.34; 24.57; 25.09 | 1.04 |
| | CPU µs a commit | 173.8; 167.6; 164.0 | 170.8; 174.4; 175.8 | 1.04 |
| 5,000 a second | p50, ms | 1.57; 1.50; 1.57 | 1.66; 1.61; 1.61 | 1.03 |
| | p99, ms | 2.98; 2.72; 2.88 | 3.23; 2.98; 3.13 | 1.09 |
| | CPU µs a commit | 567.9; 564.3; 586.8 | 618.4; 599.9; 593.5 | 1.06 |
| ORM, immediate | Commits a second | 386; 377; 386 | 353; 357; 322 | 0.91 |
| ORM, concurrent | Commits a second | 3,033; 2,939; 3,012 | 2,448; 2,487; 2,526 | 0.83 |
| Creating 2,000 tenants, before the peak | Tenants a second | 2,995; 3,380; 3,285 | 2,539; 2,258; 2,249 | 0.69 |
| The audit of their books, after it | Tenants a second | 6,647; 7,829; 9,110 | 6,955; 6,331; 6,110 | 0.81 |

The ranges overlap at peak and for the audit, touch for the p99 at 5,000 a second, and are apart for the rest.

## The fixes since 0.3.0

Many of the fixes since release 0.3.0 (e346665) added checks on the request's path, so an independent tester (a model) timed both builds on [an application's traffic](app-baseline.md).
**Flat out, the new build takes about 3% more CPU for a request of the mix, and 2% more for a posting. At 1,400 commits a second no difference shows.** Creating the tenants takes about 7% longer.
No profile was taken, so the cause isn't known. The benchmark can barely resolve differences of this size.

Both tries ran on a virtual machine with 32 cores of an AMD EPYC, which ran nothing else. Its host was busy, though, and each table says for how many core-seconds it held the cores back.
The new build's generator drove both builds, each time from empty disks. All books were correct. The first `mix` lets the caches fill.

### In turn, which showed nothing

The new build was 84c65753. The runs are in the order in which they were made, and no request failed.

```sh
taskset -c 0-19 paddock bench app --binary BUILD --cores 8 --dir /var/tmp --warmup 3s --duration 8s mix mix mix@1400 posting
```

| Build | Held back | First `mix`: commits/s, CPU µs a request | `mix` | `mix@1400`: CPU µs | Its p99s of reads, commits and transactions, ms | `posting`: commits/s, CPU µs |
|---|---|---|---|---|---|---|
| 0.3.0 | 3 | 1,964, 302 | 2,095, 281 | 384 | 9.0, 16, 43 | 26,583, 253 |
| New | 269 | 970, 447 | 1,647, 307 | 350 | 103, 5,964, 6,095 | 24,537, 265 |
| 0.3.0 | 7 | 2,278, 253 | 2,800, 206 | 369 | 5.4, 8.8, 25 | 24,903, 263 |
| New | 27 | 1,360, 423 | 1,852, 314 | 375 | 8.2, 15, 47 | 27,241, 241 |
| 0.3.0 | 28 | 2,406, 243 | 1,927, 305 | 388 | 22, 71, 139 | 24,423, 272 |
| New | 40 | 2,311, 254 | 2,594, 228 | 407 | 33, 688, 696 | 18,386, 357 |

By the medians, the new build took 9% more CPU flat out, and 67% more in the first `mix`, which looked like a slow start. But 0.3.0 itself ranged from 206 to 305 µs, and the host
happened to be busier during the new build's runs. The next try showed that the slow start was a wrong guess.

### Side by side

So that the host would disturb both alike, they then ran at the same time, each on 16 cores, and swapped halves after each run. The new build was e1cc3e75.
The command was the same, with `taskset -c 0-15` or `16-31`, and `--duration 9s`. The two clusters shared one disk and the processor's caches, so only the ratios mean anything.
Each cell has 0.3.0's figure, and then the new build's.

| Held back | Creating tenants, s | First `mix`, CPU µs a request | `mix`, commits/s | Its CPU µs | `mix@1400`, CPU µs | Its reads' p99, ms | Its commits' | Its transactions' | `posting`, commits/s | Its CPU µs |
|---|---|---|---|---|---|---|---|---|---|---|
| 440 | 21.1 / 22.7 | 352 / 379 | 1,793 / 1,606 | 298 / 318 | 576 / 548 | 4,260 / 4,391 | 9,568 / 9,175 | 9,961 / 9,830 | 16,725 / 16,154 | 348 / 356 |
| 346 | 16.1 / 17.1 | 296 / 296 | 1,511 / 1,422 | 314 / 330 | 347 / 340 | 549 / 516 | 7,078 / 8,192 | 7,209 / 7,995 | 14,387 / 13,751 | 400 / 412 |
| 196 | 18.1 / 19.4 | 283 / 287 | 1,850 / 1,850 | 289 / 288 | 368 / 368 | 28 / 37 | 410 / 360 | 463 / 557 | 17,993 / 17,575 | 341 / 349 |
| 28 | 14.5 / 15.3 | 313 / 325 | 2,127 / 2,092 | 269 / 273 | 379 / 382 | 7.9 / 8.6 | 13 / 13 | 35 / 36 | 23,893 / 22,387 | 270 / 282 |
| 57 | 16.5 / 17.4 | 273 / 278 | 2,503 / 2,434 | 230 / 236 | 375 / 382 | 17 / 18 | 51 / 52 | 90 / 94 | 20,974 / 21,005 | 311 / 315 |
| 31 | 13.6 / 15.1 | 302 / 322 | 2,190 / 2,149 | 262 / 270 | 376 / 380 | 12 / 11 | 22 / 23 | 61 / 60 | 23,779 / 24,725 | 275 / 270 |
| **Median ratio** | 1.07 | 1.03 | 0.98 | 1.03 | 1.00 | | | | 0.97 | 1.02 |
| Its range | 1.05 to 1.11 | 1.00 to 1.08 | 0.90 to 1.00 | 0.99 to 1.07 | 0.95 to 1.02 | | | | 0.94 to 1.04 | 0.98 to 1.04 |

In the first two runs the host left too little for 1,400 commits a second, and both builds refused requests with `OVERLOADED`. While it was measured, 19,260 and 7 of 0.3.0's requests failed, and 15,542 and 1 of the new build's.
In the first, both fell to about half of the offered rate, and of what they had made flat out. Whether that was the host alone, or partly the overload, wasn't looked into.

**On a busy host, compare builds side by side.** One build's CPU varied by half from run to run, while the ratio within a pair stayed within about 4% of its median.

## The fixes since 0.4.0

These runs show no cost that they can tell from noise. 0.4.0 (`37828cbc`) and `8debff00` took turns on an idle machine of 32 cores, 0.4.0 first. No request failed, and all books were correct.

```sh
paddock bench app --cores 8 --dir "$PWD/bdata" --warmup 3s --duration 6s mix mix@2000 posting
```

| Load | Figure | `37828cbc` | `8debff00` | Ratio of the medians |
|---|---|---|---|---|
| The mix, flat out | Commits a second | 2,974; 3,563; 3,458 | 3,464; 3,464; 3,872 | 1.00 |
| | CPU for a request, µs | 201; 167; 181 | 169; 178; 161 | 0.94 |
| The mix, at 2,000 commits a second | p99 of a read, ms | 6.85; 5.38; 4.99 | 4.86; 4.74; 4.48 | 0.88 |
| Postings | Commits a second | 25,268; 29,181; 29,842 | 29,148; 30,562; 33,893 | 1.05 |
| | CPU for each, µs | 262; 231; 234 | 229; 228; 208 | 0.97 |

The machine got quicker as the runs went on, and the first one waited 7.6 s for its host, so the ratios are no gain. Nothing was tuned.
These loads open no WebSocket, send no large body and restore nothing. The costs of those fixes are in their bugs' files, and weren't timed.

### With the later fixes

`76ee8508` adds an fsync on the worker for each head, deadlines on waits for a core, and more guards of transactions. It was timed in the same way. No request failed, and all books were correct.

| Load | Figure | `37828cbc` | `76ee8508` | Ratio of the medians |
|---|---|---|---|---|
| The mix, flat out | Commits a second | 3,558; 3,561; 3,671 | 3,310; 3,439; 3,672 | 0.97 |
| | CPU for a request, µs | 177; 172; 170 | 185; 181; 172 | 1.05 |
| The mix, at 2,000 commits a second | p99 of a read, ms | 5.18; 4.67; 4.67 | 6.53; 4.86; 3.97 | 1.04 |
| Postings | Commits a second | 30,774; 30,722; 29,415 | 27,513; 28,372; 34,888 | 0.92 |
| | CPU for each, µs | 229; 225; 239 | 247; 244; 201 | 1.07 |
| Creating tenants | Tenants a second | 143; 136; 142 | 128; 137; 139 | 0.96 |

The medians are 3 to 8% worse, but every pair of ranges overlaps, and the new build's first run waited 5.4 s for its host. So a cost of that size is possible, and isn't shown. Wakes and failovers weren't timed.

### With receipts' digests and lodged heads

`e0fc6c14` adds a SHA-256 of each keyed request, a second worker's fsync for cold heads, and a proof that an administrative call's caller is there.
It was timed in the same way, but the host was very busy, and held back 290 to 430 core-seconds of every run. All books were correct. One run of each build couldn't carry 2,000 commits a second, and 19,980 requests failed in the new one's.

| Load | Figure | `37828cbc` | `e0fc6c14` | Ratio of the medians |
|---|---|---|---|---|
| The mix, flat out | Commits a second | 1,226; 1,468; 2,418 | 660; 828; 864 | 0.56 |
| Postings | Commits a second | 19,705; 16,915; 16,622 | 5,382; 8,515; 14,623 | 0.50 |
| The mix, at 2,000 commits a second | CPU for a request, µs | 238; 234; 270 | 508; 238; 247 | 1.04 |

That looked like a large loss, so 0.4.0 and a slightly later build ran [side by side](#side-by-side) twice, on a shared machine, with 600 tenants and six cores each.
The mix made 2,112 and 3,062 commits a second on 0.4.0, against 2,580 and 3,152. Postings made 18,775 and 29,070, against 22,123 and 28,322, and took 4% and 2% more CPU. So the loss didn't repeat.

### With nearly all fixes, on a quiet host

`3dc243c4` was timed in the same way. In no run did the cores wait over 2 s for the host. No request failed, and all books were correct.

| Load | Figure | `37828cbc` | `3dc243c4` | Ratio of the medians |
|---|---|---|---|---|
| The mix, flat out | Commits a second | 3,547; 3,696; 3,895 | 3,626; 3,464; 4,090 | 0.98 |
| | CPU for a request, µs | 171; 162; 153 | 167; 177; 149 | 1.03 |
| The mix, at 2,000 commits a second | p99 of a read, ms | 5.63; 4.54; 5.18 | 4.42; 4.54; 4.42 | 0.85 |
| | CPU for a request, µs | 222; 209; 219 | 204; 202; 200 | 0.92 |
| Postings | Commits a second | 29,344; 32,772; 32,355 | 26,520; 29,338; 31,959 | 0.91 |
| | CPU for each, µs | 233; 209; 209 | 257; 229; 219 | 1.09 |
| Creating tenants | Tenants a second | 151; 170; 148 | 144; 164; 152 | 1.01 |

**Postings probably cost about 9% more.** They lost in each round, by 1 to 10%, though the ranges overlap. The digest of each keyed request is a likely part of that, but no fix was timed alone. The mix is level within the noise.

## The rules and the restructuring since 0.5.0

`bench app --cores 8 --warmup 4s --duration 12s mix mix@2000 posting`, with one generator, in turn on a machine that ran nothing else. The later build has the typed request, the split engine, the tenant's state machine and the table of clients.
The first run of 0.5.0 lost time to other guests. No request failed, and all books were right.

| Load | Figure | `7a2a2621` | `bfc6a065` | Ratio of the medians |
|---|---|---|---|---|
| The mix, flat out | Commits a second | 3,467; 3,922; 4,019 | 3,989; 3,924; 4,050 | 1.02 |
| | CPU for a request, µs | 178; 157; 155 | 153; 157; 153 | 0.98 |
| The mix, at 2,000 commits a second | p99 of a read, ms | 4.99; 4.67; 3.84 | 4.35; 4.00; 4.16 | 0.89 |
| | p99 of an ORM's transaction, ms | 25.6; 24.1; 19.7 | 22.5; 21.0; 21.3 | 0.88 |
| | CPU for a request, µs | 220; 221; 197 | 202; 198; 201 | 0.91 |
| Postings | CPU for each, µs | 244; 218; 210 | 229; 218; 217 | 1.00 |

**The two are level.** The machine grew quieter from run to run, which flatters the build that ran second. In the quietest pair, the later build took 1% less CPU on the mix flat out, 2% more at 2,000, and 3% more for a posting.
