# The application's traffic: baseline and roofline

Our headline used to be the posting alone, on which Paddock beats PostgreSQL. On [an application's traffic](../docs/internals/benchmarks.md#an-applications-traffic) it loses:
**release 0.3.0 (e346665) takes 1.9 times PostgreSQL's CPU flat out, and twice as much at half of its own peak.** That is about five times the least that the work allows.
These figures are what later work on speed is measured against. [The method](benchmark-method.md#an-applications-traffic) has its own entry, and [results/app.md](../results/app.md) has every run.

## How they were measured

The machine was a virtual one with 32 cores of an AMD EPYC and one ext4 disk, and ran nothing else, though its host was shared. The generator was 114c839e's, with PostgreSQL 18 and Node.js 20.
The servers and proxies had 8 cores, and the generator and relay 12 others. The two systems took turns, each time from empty disks.

```sh
echo 7000 >/proc/sys/vm/nr_hugepages
run="taskset -c 0-19 paddock bench compare --cores 8 --dir /var/tmp --warmup 4s --duration 10s --systems ./paddock-0.3.0,postgres"
$run mix mix mix@1400
$run mix mix mix@1100 point posting posting@600 posting@9000 node:point node:orm drizzle:orm
$run --zones 1ms mix mix mix@1100 point@2000
$run --zones 1ms --tenants 1 --large-mb 5 --clients 64 --warmup 1s --duration 4s --postgres-wal-mb 256 orm    # and --concurrent orm orm@500
```

The first `mix` only lets the caches fill. Each cell below is the median of three runs, or of six for `mix` flat out, with their range. No request failed, and all books were correct.
Runs of one build differ by about a tenth, so compare with the old build in turn, and not with this page.

## The mix

| | e346665 | PostgreSQL | Ratio |
|---|---|---|---|
| **Flat out:** commits a second, each with seven reads | 2,857 (2,626 to 3,016) | 6,109 (5,741 to 6,565) | 0.47 |
| CPU µs for a commit with its reads | 2,413 (2,361 to 2,593) | 1,281 (1,190 to 1,352) | 1.88 |
| CPU µs a request | 210 (205 to 226), of which the proxies 57 | 111 (104 to 118) | 1.88 |
| **At 1,400 a second,** half of e346665's peak: CPU µs a request | 370 (363 to 374), of which the proxies 101 | 182 (180 to 184) | 2.04 |
| Reads, p50 and p99 in ms | 1.5 and 3.9 (3.3 to 4.9) | 0.46 and 1.0 (1.0 to 1.0) | |
| One-request commits | 2.2 and 6.4 (5.9 to 9.1) | 1.6 and 2.5 (2.4 to 2.6) | |
| ORM transactions | 10 and 19 (17 to 33) | 3.2 and 4.9 (4.7 to 5.6) | |
| **Zones 1 ms apart, flat out:** commits a second | 2,484 (2,308 to 2,495) | 4,540 (4,342 to 5,494) | 0.55 |
| CPU µs a request | 243 (237 to 253) | 144 (122 to 147) | 1.69 |
| **Zones, at 1,100 a second:** CPU µs a request | 411 (403 to 431) | 210 (201 to 220) | 1.96 |
| Reads, p50 and p99 in ms | 3.2 and 6.1 (5.4 to 7.5) | 1.4 and 2.5 (2.5 to 2.7) | |
| One-request commits | 3.8 and 19 (17 to 22) | 3.6 and 5.4 (5.1 to 6.5) | |
| ORM transactions | 23 and 42 (38 to 47) | 11 and 17 (16 to 19) | |
| The round trip that was measured there | 1.07 and 1.9 | 1.07 and 2.1 | |

- **1,100 a second was meant to be half of the peak.** It came from one trial run, which made only 2,163. So the runs without a delay were made again at 1,400. With zones they weren't, and 1,100 is 44% of the peak there.
- **The p99s depend on the host.** Without a delay, e346665's at 1,100 a second were 3.6 to 12.5 ms for reads, 5 to 21 for commits and 17 to 80 for transactions. That is worse than at 1,400 on the second machine.
  The first one's host held its cores back for 5 to 17 core-seconds in each of those runs, and the second's for under one. PostgreSQL's p99s hardly moved.
  The worst was 263 core-seconds, in PostgreSQL's second run with zones, and its figures flat out there are probably too low.
- **Flat out, e346665's commits have a p99 of 1.2 to 2 s.** Clients pile up behind the busiest tenants' write turns, since each round trip of a transaction is slow when the cores are full. It then uses 6.6 to 6.9 of the 8 cores, where PostgreSQL uses 7.8.
- **Ten seconds flatter neither much.** One run of e346665 went on flat out for five minutes, and took a median of 213 µs a request, and 242 in its worst window. That is still too short for the checkpoints that
  come every 10 minutes on Paddock, and every 15 on PostgreSQL. No run here includes those.

## The parts alone

| | e346665 | PostgreSQL | Ratio |
|---|---|---|---|
| A point read flat out, CPU µs | 99 (96 to 105), of which the proxies 43 | 43 (38 to 45) | 2.30 |
| A point read at 2,000 a second with zones, p50 in ms | 2.72 (2.72 to 3.01) | 1.31 (1.29 to 1.36) | 2.08 |
| The posting flat out, commits a second | 30,208 (28,266 to 33,908) | 20,912 (20,749 to 24,196) | 1.44 |
| Its CPU µs | 213 (202 to 247) | 334 (289 to 335) | 0.64 |
| At 600 a second, CPU µs and p99 in ms | 1,380 (1,298 to 1,635) and 3.3 | 1,120 (1,111 to 1,208) and 2.9 | 1.23 |
| At 9,000 a second | 532 (509 to 537) and 4.0 | 526 (499 to 536) and 4.3 | 1.01 |
| One tenant with zones, ORM transactions a second | 59 (57 to 60) | 2,452 (2,147 to 2,515) | 0.02 |
| The same with concurrent transactions | 1,409 (1,286 to 2,199) | | 0.57 |
| Their p99 at 500 a second, ms | 59 (33 to 549) | | |
| One Node process, reads a second | 1,496 (1,430 to 1,794) | 16,242 (16,069 to 17,871) | 0.09 |
| Node's own CPU µs for a read | 774 (641 to 816) | 64 (58 to 64) | 12 |
| One Node process, transactions a second | 234 (227 to 246) | 2,324 (2,077 to 2,365) | 0.10 |
| The same with Drizzle | 198 (189 to 205) | 1,022 (991 to 1,127) | 0.19 |

Two of the three runs with concurrent transactions were disturbed: the round trip between zones had a p99 of 6 and 16 ms flat out. The quiet one made 2,199 a second, and had a p99 of 33 ms at 500.

## After the loop, the new proxy and shared statements

This is 5e034cbc against e346665, in turn, three times each on an idle machine of the same kind. Each cell is the median and the range. No request failed, and all books were correct. PostgreSQL wasn't run again.

```sh
taskset -c 0-19 paddock bench app --binary BUILD --cores 8 --dir /var/tmp --warmup 3s --duration 6s mix mix mix@1400 point posting
```

| | e346665 | 5e034cbc | Ratio | Wanted |
|---|---|---|---|---|
| The mix flat out, commits a second | 3,016 (2,565 to 3,184) | 3,911 (3,820 to 4,120) | 1.30 | |
| CPU µs a request | 204 (192 to 241) | 152 (144 to 155) | 0.74 | 0.4, and 56 µs |
| Of which the proxies | 54 (51 to 64) | 40 (38 to 41) | 0.73 | 0.4 |
| The mix at 1,400 a second, CPU µs a request | 370 (364 to 384) | 219 (217 to 230) | 0.59 | 0.33 |
| Of which the proxies | 101 (99 to 104) | 71 (71 to 74) | 0.70 | 0.4 |
| Reads' p99 there, ms | 3.5 (3.2 to 4.4) | 2.9 (2.9 to 3.4) | | |
| One-request commits' | 5.9 (5.1 to 8.3) | 5.2 (5.0 to 6.7) | | |
| ORM transactions' | 17 (16 to 24) | 15 (15 to 18) | | |
| A point read, CPU µs | 94 (93 to 111) | 63 (62 to 68) | 0.67 | 30 µs |
| The posting, CPU µs | 221 (217 to 239) | 205 (196 to 208) | 0.93 | 83 µs |

Every aim for CPU is missed. The workers' part of a posting hasn't moved at all: it is 163 µs in both builds, though the engine alone now takes about 50. [Later work](request-path.md) accounts for that time, and has newer figures.

## All three in turn

The manual set newer builds beside PostgreSQL's runs above, which were from another machine. So e346665, PostgreSQL 18 and f541f3cb took turns in that order, three times, on one idle machine of the same kind.
The generator was f541f3cb's. No request failed, and all books were correct.

```sh
echo 7000 >/proc/sys/vm/nr_hugepages
for systems in ./paddock-0.3.0 postgres,paddock; do    # three times
  taskset -c 0-19 paddock bench compare --runs 1 --systems $systems --postgres-bin DIR --cores 8 --dir /var/tmp --warmup 3s --duration 6s mix mix mix@1400 point posting
done
```

| The three runs, in order | f541f3cb | PostgreSQL | e346665 |
|---|---|---|---|
| The first `mix`, which fills the caches: commits a second | 3,873 / 3,890 / 3,997 | 5,470 / 5,764 / 6,636 | 2,474 / 2,630 / 2,622 |
| CPU µs a request | 156.0 / 153.6 / 150.0 | 123.9 / 116.7 / 102.2 | 253.4 / 236.5 / 237.0 |
| **The mix flat out:** commits a second | 4,274 / 4,245 / 4,322 | 5,626 / 5,228 / 6,397 | 2,928 / 2,808 / 2,710 |
| CPU µs a request | 140.1 / 139.6 / 139.1 | 120.5 / 130.2 / 105.0 | 209.5 / 219.2 / 227.6 |
| Of which the proxies | 37.7 / 37.4 / 37.0 |  | 52.7 / 59.1 / 61.4 |
| Reads' p99, ms | 7.55 / 7.42 / 7.17 | 16.38 / 18.18 / 14.97 | 13.31 / 14.08 / 14.21 |
| One-request commits' | 28 / 28 / 26 | 68 / 62 / 62 | 1,556 / 1,458 / 1,393 |
| ORM transactions' | 2,490 / 2,654 / 1,540 | 82 / 79 / 77 | 1,589 / 1,704 / 1,704 |
| **At 1,400 a second:** CPU µs a request | 222.3 / 213.1 / 233.3 | 192.4 / 199.7 / 175.1 | 370.1 / 370.4 / 387.2 |
| Of which the proxies | 70.2 / 67.2 / 72.7 |  | 101.2 / 101.9 / 105.9 |
| Reads' p99, ms | 3.13 / 2.98 / 3.29 | 1.42 / 1.34 / 1.14 | 3.65 / 4.06 / 5.82 |
| One-request commits' | 5.63 / 5.05 / 5.95 | 2.78 / 2.72 / 2.43 | 5.95 / 7.29 / 9.98 |
| ORM transactions' | 15.74 / 15.23 / 16.89 | 5.7 / 5.63 / 4.93 | 18.43 / 19.71 / 34.81 |
| **A point read:** CPU µs | 59.2 / 56.8 / 62.7 | 48.8 / 46.9 / 38.0 | 96.9 / 98.2 / 112.6 |
| **The posting:** commits a second | 33,910 / 35,771 / 32,433 | 21,381 / 20,387 / 24,536 | 31,017 / 29,221 / 30,579 |
| CPU µs | 205.9 / 192.2 / 214.1 | 329.2 / 341.2 / 283.3 | 230.8 / 248.7 / 236.1 |

By the medians, f541f3cb takes 1.16 times PostgreSQL's CPU on the mix, both flat out and at 1,400 a second, 1.26 times on a point read, and 0.63 times on the posting. Against e346665 those are 0.64, 0.60, 0.60 and 0.87. The goal of half of PostgreSQL's CPU is missed.

The ratio on the mix was 1.07 to 1.33 in single rounds, and flat out nearly all of that spread is PostgreSQL's. The manual's earlier figures gave 1.32. More of the fall to 1.16 comes from PostgreSQL's slower runs here than from Paddock's faster ones, so it isn't evidence of a gain.

## The roofline

`go test ./internal/lab/bench/app -run xxx -bench Roofline` times the parts. These are from the same machine, at 2.6 GHz.

| Part | Cost |
|---|---|
| Running prepared statements in plain SQLite, with their pages in memory | 23 µs for the mix's average request (19 and 27 in two runs), 1.5 for a point read, 5.5 for an ORM's round trip, and 23 for the posting |
| Sending and receiving a message of 1 kB, with nobody to wake | 7.6 µs |
| Sealing and opening it for TLS | 0.7 µs |
| A write of 4 kB with its fsync | 83 µs of CPU, and a wait of 0.18 ms |
| Reading and writing a request's HTTP and JSON | 3 µs. This is an estimate, for 2 to 3 kB at 1 GB a second |
| Finding a commit's changed bytes, and making its record | 24 µs. This too is an estimate: the engine took 47 for a posting in an earlier profile, less the SQL |

A commit of the mix comes with 11.5 requests: 7 reads, half of a one-request commit, and 4 round trips of a transaction. Each costs its proxy one receive and one send for the client, which nothing can share.
It takes two messages between the proxy and the writer. Each of the 10.5 that don't commit takes two more, to confirm the lease. The commit takes four, to two standbys and back, and three fsyncs.

| For each request | Nothing shared | A page's reads share messages | Eight share a message, and ten commits an fsync | e346665 flat out | At 1,000 a second |
|---|---|---|---|---|---|
| Sends | 5.2 | 3.8 | 1.5 | 2.2 | 3.8 |
| System calls | 10.9 | 8.1 | 3.1 | 9.4 | 16.5 |
| Fsyncs | 0.26 | 0.26 | 0.03 | 0.10 | 0.15 |
| Context switches | | | | 1.2 | 2.5 |
| SQL, µs | 23 | 23 | 23 | | |
| Messages | 39 | 29 | 12 | | |
| Fsyncs | 22 | 22 | 2 | | |
| TLS, HTTP, JSON and records | 7 | 6 | 7 | | |
| **CPU µs** | **91** | **80** | **44** (114,000 cycles) | **210** | 340 |

The counts of e346665 are from `perf stat` in one run on a busy machine, with 500 tenants and a disk in memory, where fsyncs are quick and so shared less. The floors leave out waking a thread.
That is dear here: PostgreSQL's point read takes 43 µs flat out, and 90 at 2,000 a second, when every read wakes a backend.

| | Floor, µs | e346665 | What is wanted | Room above the floor |
|---|---|---|---|---|
| The mix flat out | 44 | 210 | 84, for 2.5 times e346665's work. 56, for twice PostgreSQL's | 40 µs, or only 12 |
| The mix at 1,400 a second | 80 | 370 | 123, a third | 43 µs, which is one or two wakes |
| A point read flat out, with 16 to a message | 14 | 99 | 30, or 0.7 times PostgreSQL's | 16 µs |
| The posting flat out, with 16 to a message and 30 to an fsync | 72 | 213 | 83, for four times PostgreSQL's work | 11 µs |

So e346665 sends few more messages than it must. Most of its loss must be in its other system calls, in waking threads, and in its own code.
Twice PostgreSQL's work on the mix, and four times on the posting, are within a third of the floor. They leave almost nothing for routing, tokens, admission and the page cache, unless the SQL itself gets cheaper.

### The least wait

With a round trip of 1 ms between zones, and an fsync of 0.2 ms. Two requests in three start outside their writer's zone.

| From another zone, ms | With today's messages | If the proxy hears from a standby beside the writer | e346665's p50 |
|---|---|---|---|
| A read | 2 | 1 | 3.2 |
| A one-request commit | 2.2 | 1.2 | 3.8 |
| A transaction of eight round trips | 16.2 | 8.2 | 23 |

The write turn decides the commits' p99, and not the network. A commit waits if its tenant has a transaction open. That chance is the sum of the squares of the tenants' shares, 0.0023 here,
times the transactions a second, times how long one holds the turn. For e346665 at 1,100 commits a second, it is 0.0023 × 550 × 20 ms, or 2.5%. So its p99 of 19 ms is most of one transaction.
At 3,500 a second and a turn of 7 ms it would be 2.8%, and the p99 still 6 to 9 ms. A goal of 10 ms is thus close to the floor, unless transactions are concurrent.

## The generator's own cost

These are shares of its CPU, from profiles of 6 s flat out with 100 tenants, on a busy machine.

| | A point read | The mix |
|---|---|---|
| System calls, mostly the send, which on loopback also delivers | 36% | 24% |
| Decoding the answer | 11% | 22% |
| Go's scheduler | 10% | 11% |
| Parsing the answer's headers | 5% | 4% |
| Growing new goroutines' stacks, which overlaps with decoding | | 6.5%, and 9% in an open loop |

Pages' reads and an open loop's acts now run on a `crew`, whose goroutines keep their stacks. That share fell to nothing flat out, and to 2% in an open loop.
In two alternating pairs of runs, a request of the mix cost the generator 90 and 99 µs in place of 96 and 112. In an open loop it was 180 and 147 in place of 180 and 192.
The servers' own figure varied by as much between those runs, so the profile is the better evidence. A point read flat out started no goroutines, and gains nothing from it.

The rest is flat. A stock client makes one send for each request, so no tuning above the system calls can make a point read three times cheaper. Keep the generator on cores of its own, with `--cores`.
