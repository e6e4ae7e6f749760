# The figures of release 0.6.0

These are the runs behind [the manual's figures](../docs/performance.md). **At 1,700 commits a second, 0.6.0's commits and transactions have half the p99 of 0.5.0's (7a2a2621), for 29% more CPU.** The goals for CPU and for waits are all missed through proxies, and so is the one for long runs.

Some things got worse than in 0.5.0:

- The peak of the mix, by 7%, though one round was level. Its reads' p99 there is 11 ms against 6.6.
- The peak of postings through any worker, by 16%, with a p99 a third longer. That held in every round, and we haven't looked for its cause. [Spare runners](full-machines.md) are a guess.

## The method

Commit d2a8e21e, PostgreSQL 18.6, PgBouncer 1.18 and the earlier builds took turns, in three rounds, on an idle virtual machine with 32 cores of an AMD EPYC. The generator was d2a8e21e's, with a seed that nobody had used.
No request failed, and all books were correct. No run was left out. The host took at most 4 core-seconds from any of Paddock's runs, and 7 from any of PostgreSQL's, set-up included.

Each cell has the three rounds in order. CPU is in µs, and waits are in ms.

## The main job

```sh
echo 7000 >/proc/sys/vm/nr_hugepages
run="paddock bench compare --runs 1 --seed 60417 --cores 8 --dir /var/tmp --systems SYSTEM"
$run --zones 1ms --tenants 800 --large-mb 3 --warmup 4s --duration 10s mix mix@1700
```

| | No proxy | Proxies | 7a2a2621 | PostgreSQL | With PgBouncer |
|---|---|---|---|---|---|
| **Flat out:** commits a second | 3,696 / 3,776 / 3,859 | 2,914 / 2,970 / 2,938 | 3,152 / 2,914 / 3,226 | 4,760 / 5,064 / 5,240 | 3,762 / 3,789 / 3,740 |
| CPU a request | 155 / 151 / 150 | 213 / 208 / 211 | 178 / 189 / 173 | 141 / 132 / 128 | 172 / 171 / 172 |
| Cores in use | 6.6 / 6.6 / 6.7 | 7.1 / 7.1 / 7.1 | 6.5 / 6.3 / 6.4 | 7.7 / 7.8 / 7.7 | 7.4 / 7.5 / 7.4 |
| Reads' p99 | 14 / 13 / 12 | 11 / 11 / 11 | 6.6 / 7.7 / 6.5 | 24 / 22 / 22 | 34 / 32 / 35 |
| One-request commits' | 28 / 28 / 27 | 33 / 33 / 33 | 27 / 30 / 26 | 53 / 45 / 44 | 43 / 42 / 43 |
| ORM transactions' | 2,228 / 2,097 / 2,081 | 2,818 / 2,720 / 2,753 | 2,884 / 3,146 / 2,818 | 71 / 62 / 60 | 73 / 72 / 74 |
| **At 1,700:** CPU a request | 206 / 199 / 200 | 284 / 284 / 282 | 220 / 222 / 212 | 200 / 193 / 182 | 239 / 233 / 245 |
| Reads' p50 | 1.7 / 1.6 / 1.7 | 2.1 / 2.1 / 2.0 | 2.4 / 2.5 / 2.3 | 1.2 / 1.2 / 1.2 | 1.4 / 1.4 / 1.4 |
| Their p99 | 3.33 / 3.13 / 3.17 | 4.48 / 4.80 / 4.35 | 5.25 / 5.44 / 4.86 | 3.29 / 3.39 / 3.26 | 3.55 / 3.65 / 3.74 |
| One-request commits' p50 | 3.0 / 2.9 / 2.9 | 3.4 / 3.5 / 3.4 | 4.3 / 4.4 / 4.0 | 3.4 / 3.3 / 3.4 | 3.6 / 3.5 / 3.7 |
| Their p99 | 5.89 / 5.82 / 5.82 | 8.45 / 9.34 / 8.32 | 16.6 / 32.8 / 15.5 | 6.27 / 6.14 / 5.95 | 6.40 / 6.53 / 6.66 |
| ORM transactions' p50 | 7.7 / 7.5 / 7.6 | 10.5 / 10.8 / 10.4 | 18.9 / 19.5 / 17.9 | 10.8 / 10.8 / 10.9 | 12.0 / 12.0 / 12.3 |
| Their p99 | 12.3 / 11.5 / 11.8 | 17.9 / 20.2 / 17.9 | 34.3 / 59.9 / 33.8 | 18.2 / 17.7 / 17.7 | 19.7 / 19.5 / 20.7 |
| The longest wait | 17 / 23 / 17 | 32 / 37 / 29 | 85 / 141 / 76 | 23 / 29 / 22 | 25 / 30 / 29 |

The manual's table before this one came from runs of 5 s on a starved machine. There PostgreSQL's peak was 3,681 and Paddock's 3,181, so the noise had flattered Paddock's peak. It had also hidden most of the gain in waits through proxies.

## Postings

The first end-to-end version, 2aa7189, [can't run the mix](release-figures.md#against-the-first-version). So the three builds ran the posting through a random worker. That command takes no seed.

```sh
paddock bench --binary BUILD --cores 8 --dir /var/tmp --tenants 2000 --clients 512 --warmup 2s --duration 6s
$run --tenants 800 --large-mb 3 --warmup 2s --duration 6s --postgres-wal-mb 1024 posting
```

| | Commits a second | CPU a commit | p99 |
|---|---|---|---|
| **The first command:** d2a8e21e | 31,253 / 31,750 / 34,834 | 226 / 224 / 203 | 32.0 / 31.5 / 29.4 |
| 7a2a2621 | 37,026 / 37,892 / 42,324 | 188 / 186 / 164 | 24.1 / 23.0 / 20.7 |
| 2aa7189 | 27,556 / 25,416 / 28,590 | 271 / 296 / 262 | 50.2 / 55.8 / 46.6 |
| **The second:** d2a8e21e, through proxies | 29,915 / 30,664 / 29,864 | 236 / 231 / 235 | 16.1 / 16.0 / 17.4 |
| PostgreSQL | 22,400 / 23,308 / 23,136 | 310 / 298 / 298 | 26.4 / 24.1 / 24.6 |

As a multiple of 2aa7189's, that peak was 1.6 in 0.3.0 and 1.4 in 0.4.0, on another machine. Here it is 1.4 in 0.5.0, and 1.15 in 0.6.0.

## One busy tenant

```sh
hot="$run --zones 1ms --large-mb 2 --tenants 1 --clients 16 --warmup 1s --postgres-wal-mb 256"   # and with --concurrent
$hot --duration 5s orm mix@300 mix@500
$hot --duration 4s --numbered orm
```

| ORM transactions | By default | Concurrent | PostgreSQL |
|---|---|---|---|
| `orm`: a second | 243 / 246 / 239 | 1,040 / 1,029 / 985 | 1,585 / 1,550 / 1,605 |
| The same, numbered | 206 / 214 / 208 | 120 / 125 / 125 | 120 / 128 / 128 |
| `mix@300`: their p99 | 20.2 / 18.2 / 15.6 | 21.3 / 21.5 / 21.5 | 17.4 / 18.7 / 16.1 |
| `mix@500`: finished a second | 159 / 164 / 148 | All | All |
| Their p99 | 2,785 / 2,510 / 3,244, and growing | 21.0 / 21.3 / 21.5 | 23.8 / 16.9 / 16.4 |
| The postings' p99 | 11.3 / 11.4 / 12.2 | 4.8 / 4.9 / 4.8 | 10.0 / 8.3 / 7.5 |

## One large worker

```sh
paddock bench app --seed 60417 --dir /var/tmp --writer-cores N --tenants 500 --large-mb 3 --clients 512 --busiest 0 --concurrent --warmup 2s --duration 5s mix
```

| | Commits a second | CPU a request |
|---|---|---|
| 7a2a2621, on 4 cores | 3,251 / 3,189 / 3,572 | 170 / 172 / 155 |
| d2a8e21e, on 8 | 5,403 / 5,806 / 6,225 | 206 / 194 / 181 |
| On 16 | 9,327 / 9,806 / 9,910 | 189 / 181 / 180 |

## A long run

This section and the rest are of c4b8de84, which differs only in how a stopping worker hands its tenants over. They ran on another idle machine of that kind, and no earlier build ran beside them.
We wanted 20 minutes, but that machine allowed 15 for a run with its set-up. The host took 8 core-seconds in all.

```sh
paddock bench app --seed 60417 --dir /var/tmp --cores 8 --zones 1ms --tenants 800 --large-mb 3 --warmup 20s --duration 810s mix@1750
```

A request took 275 µs of CPU. None failed, the longest wait was 149 ms, and the books were correct.

| | p50 | p99 | p99 of the median 10 s | Of the worst | Times the median's |
|---|---|---|---|---|---|
| Reads | 2.0 | 4.54 | 4.35 | 6.98 | 1.6 |
| One-request commits | 3.3 | 8.83 | 8.45 | 35.8 | 4.2: missed |
| ORM transactions | 10.1 | 19.7 | 18.2 | 48.6 | 2.7: missed |

We blamed the host for [the last such miss](stalls.md#waves-of-checkpoints), and can't this time. We didn't record when the worst 10 s came. Reads suffered least, which suggests the disk or a tenant's write turn.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The three workers' resident MB | 2,480 | 2,691 | 2,958 | 3,080 | 2,960 | 3,167 | 3,254 | 3,239 | 3,263 | 3,515 | 3,490 | 3,485 | 3,533 | 3,677 |

The stores' anonymous memory stayed between 162 and 251 MB, and the proxies' between 373 and 384 after the first minute. The run added 1.4 million commits to the tenants, so the workers' growth may be caches that haven't reached [their ceilings](levelling-off.md). This run can't tell that from a leak.

## An upgrade

Each roll goes half-way from 7a2a2621, back, all the way and through `upgrade finish`, by zone. No request failed, and all books were correct.

```sh
paddock bench app --seed 60417 --dir /var/tmp --workers 6 --binary OLD --upgrade-to NEW --tenants 600 --large-mb 20 --warmup 3s --duration 5s mix@300
```

| The longest wait | p99 of reads | Of one-request commits | Of ORM transactions | Seconds from the load's start to `finish` |
|---|---|---|---|---|
| 113 / 58 / 74 | 9.3 / 6.5 / 6.3 | 23 / 10 / 9.0 | 46 / 24 / 24 | 14 / 26 / 35 |

## Wakes

| `paddock bench wakes --cores 8 --tenants 3000 --idle-after 9s --dir /var/tmp` | | Goal |
|---|---|---|
| First answers' p50 | 36 / 30 / 32 | |
| Their p99 | 112 / 61 / 75 | 100: missed once |
| Others' p99 in the calm | 3.2 / 3.4 / 3.5 | |
| While tenants wake | 21 / 17 / 18 | Twice the calm: missed |
| Until the last is asleep again | 7.6 / 5.4 / 4.8 | The same: missed once |
| CPU to wake, migrate, commit and sleep | 8,339 / 7,912 / 7,550 | |

They woke at 498 a second, and no request failed. [0.4.0's first answers](wakes.md#at-the-release) had a p99 of 52 and 39 ms on another idle machine, so this may be a step back.

## A lost region

This is one run of `go test -tags faults,long ./trials -v -run RegionIsLost -region-tenants 20000`, with a bucket 60 ms away and 40 busy tenants.

| | Seconds |
|---|---|
| The commits that may be lost, at most the last | 0.38 |
| From the command's start to the first answer | 1.9 |
| A tenant's first request, if it was idle: the median and the longest | 0.23 and 0.29 |
| The same if it was busy | 0.24 and 0.82 |
| Until all is copied, though a worker and the command were killed meanwhile | 12.8 |
