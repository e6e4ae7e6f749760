# The figures of release 0.4.0

These are the runs behind [the manual's figures](../docs/performance.md). **On the mix, 0.4.0 commits 1.4 times as much as 0.3.0 (e346665), for 0.69 of its CPU a request and 1.13 of PostgreSQL's.** The goals were a third and a half, and both are missed.

Some things got worse than in 0.3.0. Only the first two have a known cause:

- A cold tenant's first commit, [after a crowd of wakes](wakes.md#a-lone-wake-after-a-crowd).
- The p99 of ORM transactions flat out, since [small commits go first](write-turn.md#at-an-equal-rate).
- The peak of postings with no proxy, by 9%.
- The median wait of a one-request commit at 2,000 a second, by 0.6 ms.
- A worker's memory under nine kinds of heavy work at once, which passes `--memory`.
- A first snapshot, in each of three pairs of runs. Their disk was shared, and their ranges overlap.

## The main job

Commit 04b5277f, PostgreSQL 18.6 and the earlier builds took turns, three times, on an idle virtual machine with 32 cores of an AMD EPYC. The generator was 04b5277f's, with a seed that nobody had used. No request failed, and all books were correct.
The host held the cores back for about 6 core-seconds in PostgreSQL's first run without zones, and for about one or less in each other run.

```sh
echo 7000 >/proc/sys/vm/nr_hugepages
run="taskset -c 0-19 paddock bench compare --runs 1 --seed 7351 --postgres-bin DIR --cores 8 --dir /var/tmp --systems SYSTEM"
$run --warmup 2s --duration 6s mix mix mix@2000 point posting posting@600
$run --warmup 3s --duration 7s --zones 1ms mix mix@2000
```

| The three runs, in order | 04b5277f | PostgreSQL | e346665 |
|---|---|---|---|
| The first `mix`, which fills the caches: commits a second | 3,568 / 3,761 / 3,579 | 4,936 / 5,450 / 5,162 | 2,704 / 3,006 / 2,793 |
| **The mix flat out:** commits a second | 4,103 / 4,038 / 3,719 | 5,015 / 5,119 / 6,045 | 2,810 / 3,098 / 2,876 |
| CPU µs a request | 145 / 149 / 162 | 135 / 132 / 113 | 221 / 199 / 216 |
| Of which the proxies | 40 / 41 / 44 | | 61 / 52 / 58 |
| Reads' p99, ms | 9.0 / 9.0 / 9.7 | 19.5 / 19.2 / 16.0 | 14.7 / 11.4 / 13.7 |
| One-request commits' | 28 / 28 / 30 | 64 / 67 / 56 | 1,589 / 1,704 / 1,704 |
| ORM transactions' | 1,737 / 2,032 / 1,982 | 81 / 79 / 71 | 1,589 / 1,704 / 1,655 |
| **At 2,000 a second:** CPU µs a request | 217 / 209 / 212 | 206 / 194 / 190 | 282 / 284 / 291 |
| Of which the proxies | 64 / 63 / 63 | | 78 / 79 / 82 |
| Reads' p99, ms | 5.0 / 4.3 / 4.4 | 2.9 / 2.8 / 2.8 | 5.6 / 4.7 / 7.5 |
| One-request commits' | 10.0 / 8.6 / 8.6 | 4.9 / 4.1 / 4.2 | 10.9 / 9.7 / 19.5 |
| ORM transactions' | 25.9 / 21.2 / 22.3 | 8.8 / 8.6 / 8.2 | 28.2 / 24.8 / 40.4 |
| One-request commits' p50 | 3.5 / 3.3 / 3.4 | 2.0 / 1.9 / 1.7 | 2.8 / 2.8 / 3.7 |
| **A point read:** CPU µs | 65.5 / 66.4 / 71.6 | 51.2 / 47.9 / 47.1 | 95.0 / 86.3 / 94.9 |
| **The posting:** commits a second | 30,318 / 33,042 / 30,087 | 19,011 / 19,271 / 22,122 | 29,962 / 35,619 / 31,806 |
| CPU µs | 230 / 212 / 231 | 367 / 367 / 315 | 243 / 204 / 225 |
| CPU µs at 600 a second | 1,323 / 1,130 / 1,290 | 1,246 / 1,282 / 1,144 | 1,295 / 1,276 / 1,273 |
| **Zones, flat out,** while the caches fill: commits a second | 3,404 / 3,715 / 3,647 | 4,817 / 5,493 / 5,040 | Not run |
| **Zones, at 2,000 a second:** CPU µs a request | 212 / 196 / 214 | 195 / 185 / 196 | |
| Reads' p99, ms | 5.6 / 4.9 / 5.3 | 3.0 / 2.7 / 2.9 | |
| One-request commits' | 15.9 / 15.5 / 16.6 | 6.8 / 5.8 / 6.5 | |
| ORM transactions' | 38.9 / 35.3 / 38.9 | 18.9 / 18.2 / 18.7 | |
| The round trip's | 2.0 / 1.9 / 1.9 | 2.3 / 2.1 / 2.2 | |

[An earlier comparison](app-baseline.md#all-three-in-turn), on another machine, had the posting at 0.87 of e346665's CPU. Here that gain doesn't show.

### Against the first version

The first end-to-end version, 2aa7189, can't run the mix: it has no proxy, and refuses the generator's set-up. So the three builds ran the posting through a random worker, in the same rounds.

```sh
taskset -c 0-19 paddock bench --binary BUILD --cores 8 --dir /var/tmp --tenants 2000 --clients 512 --warmup 2s --duration 6s
```

| | 04b5277f | e346665 | 2aa7189 |
|---|---|---|---|
| Commits a second | 41,681 / 43,241 / 38,639 | 44,080 / 46,624 / 45,628 | 28,845 / 29,008 / 27,645 |
| CPU µs a commit | 165 / 158 / 179 | 174 / 165 / 168 | 259 / 260 / 271 |
| p99, ms | 21.8 / 21.5 / 22.8 | 25.1 / 23.6 / 24.1 | 49.2 / 43.5 / 48.6 |

Its peak is below e346665's in every round, at about the same CPU for a commit, so it leaves more of the cores idle.

## Long enough for checkpoints

Each column is a minute of `mix@2000`, with the same tenants and cores. Neither PostgreSQL nor e346665 was run this long. All books were correct.
Run A was of 9eacfae0 on the idle machine, whose host held its cores back for 504 core-seconds. Run B was of 04b5277f, on 12 cores of a machine whose other cores and disk were in use.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **A:** CPU µs a request | 201 | 197 | 211 | 193 | 195 | 215 | 206 | 219 | 243 | 227 | 223 | 238 | |
| Of which the stores | 2 | 2 | 11 | 2 | 2 | 11 | 2 | 2 | 13 | 2 | 2 | 12 | |
| Reads' p99, ms | 4.9 | 4.0 | 6.7 | 3.8 | 3.9 | 6.5 | 11 | 11 | 1,507 | 9.6 | 5.8 | 68 | |
| ORM transactions' | 26 | 20 | 36 | 19 | 20 | 37 | 71 | 62 | 3,277 | 55 | 28 | 266 | |
| The longest wait | 235 | 45 | 74 | 35 | 48 | 130 | 251 | 242 | 8,702 | 148 | 59 | 814 | |
| **B:** CPU µs a request | 176 | 181 | 178 | 185 | 178 | 201 | 179 | 178 | 198 | 192 | 188 | 217 | 196 |
| Of which the stores | 2 | 2 | 9 | 2 | 2 | 10 | 2 | 2 | 9 | 3 | 2 | 9 | 3 |
| Reads' p99, ms | 4.2 | 4.5 | 5.6 | 4.0 | 3.6 | 7.8 | 3.6 | 3.9 | 30 | 6.3 | 5.2 | 91 | 8.0 |
| ORM transactions' | 19 | 22 | 27 | 18 | 15 | 40 | 16 | 21 | 154 | 32 | 24 | 360 | 45 |
| The longest wait | 125 | 48 | 63 | 37 | 85 | 135 | 105 | 58 | 586 | 95 | 78 | 1,683 | 245 |

**In A's ninth minute, 10,276 requests failed,** and their reasons weren't kept. None failed in any other minute.
We suspected the host, but B is worst in the same two minutes, so the cause is probably Paddock's own. The stores do five times the work in every third minute, and the waits rise most where that meets the timed checkpoints. It was [traced later](bugs/long-runs-stall.md) to the expiry of history.

## Scenarios

Commit 86cd9905 and e346665 took turns, each with its own generator, on 12 cores of a machine whose other cores and disk were busy. That was worst during the migrations, so those show no gain. All books were correct, and only the heavy work itself had requests refused.

| `paddock bench ... --cores 8` | Figure | 86cd9905 | e346665 |
|---|---|---|---|
| `moves` | The slowest commit, ms | 25 / 28 / 12 | 17 / 50 / 96 |
| `cold --large-mb 1000 --commits 50000 --rounds 10` | First commit at 1 MB: p50, ms | 15.9 / 13.6 / 14.7 | 7.9 / 9.6 / 9.6 |
| | Its p99 | 39 / 18 / 25 | 20 / 18 / 17 |
| | At 1 GB: p50 | 15.1 / 10.6 / 15.2 | 9.6 / 13.3 / 13.3 |
| | The slowest of ten | 60 / 17 / 17 | 15 / 21 / 18 |
| `migrate` | Seconds | 54 / 37 / 26 | 55 / 50 / 38 |
| | p99 meanwhile, ms | 26 / 25 / 12 | 38 / 23 / 762 |
| `month-end`, on 6 cores with the disk in memory | Seconds for all reports | 31 / 32 / 32 | 32 / 30 / 31 |
| | Neighbours' p99, ms | 6.9 / 7.7 / 7.6 | 8.1 / 7.3 / 7.2 |
| | A worker's peak memory, of 512 MB | 415 / 400 / 414 | 388 / 397 / 384 |
| The same with `--percent 50`, and every `--case` but `reports` | Neighbours' p99, ms | 295 / 492 / 109 | 299 / 340 / 307 |
| | A worker's peak memory, of 512 MB | **649 / 572 / 575** | 456 / 497 / 445 |
| `paddock backup run`, after `bench fleet create --tenants 100000 --grown 5000 --largest-mb 100`, on all 12 cores | The first snapshot, s | 16.0 / 24.1 / 20.7 | 10.5 / 13.8 / 19.2 |
| | One with nothing changed | 1.6 / 1.8 / 1.4 | 1.6 / 1.6 / 1.6 |

Bytes stored come from one run each of `go test ./internal/worker/pages -run xxx -bench StoredBytes -benchtime 1x`, and a range covers its parts. With `-stored-every 600 -stored-commits 48000`, the ledger took 421 to 767 for a commit.
With `-stored-mb 600 -stored-every 1100 -stored-commits 400000`, random keys took 2,591 just after the import, and then 5,936 to 8,587. Both are about [what 0.2.0 stored](past-runs.md#bytes-stored).

We didn't repeat [these past runs](past-runs.md): cold opens from slow storage, a snapshot under load, and an overload from the Go client. A tenant of 5 GB wasn't timed against e346665.

## More figures of this release

These were measured as each feature was finished, and the manual has them in short.

### From Node.js

One Node.js process is limited by its own CPU, so its client matters more than the server. These are ORM transactions a second on Node.js 20, from three separate sets of runs. Compare only within a row.

| | This client | `@libsql/client` over HTTP |
|---|---|---|
| `@libsql/client` over [WebSocket](../docs/applications/websocket.md), with a disk in memory | 2,890 to 3,320 | 360 to 430, on 0.3.0 |
| `@libsql/client` with [paddock-fetch](../clients/js/README.md) | 580 to 1,110 | 270 to 400 |
| `pg`, on PostgreSQL | 2,080 to 2,370 | 230 to 250, on 0.3.0 |

### Change feeds

These are from three runs of `go test ./e2e -run '^$' -bench Feeds -benchtime 1x`, with 5,000 postings a second to 1,000 tenants. The cluster and the load shared 12 cores of an AMD EPYC.

| [Feed](../docs/applications/changes.md) | From sending a commit to its event, p50 | p99 | Cost |
|---|---|---|---|
| Which tenants changed | 130 ms | 255 ms | From 0.3% less to 2.3% more of the servers' CPU |
| An open tenant's rows | 5 to 6 ms | 33 to 73 ms | 50 to 75 µs for each posting when catching up, by `go test ./internal/worker/feed -bench Postings` |

### Embedded replicas

These are milliseconds, as [the real clients](../docs/applications/replicas.md) saw them in three runs against `paddock dev`. The cluster had 8 cores of an AMD EPYC and the client 4, and their disk was shared with other work. Each commit inserted one indexed row.

| | `@libsql/client`, 1 MB | 1 GB | `@tursodatabase/sync` 0.7.2, 1 MB | 1 GB |
|---|---|---|---|---|
| The first sync | 35 to 58 | 4,600 to 5,000 | 36 to 56 | 2,100 to 2,800 |
| A sync with nothing new | 2 to 3 | 2 to 3 | 4 to 7 | 3 to 8 |
| A sync of one commit | 7 to 12 | 6 to 13 | 8 to 14 | 7 to 18 |
| A sync of 1,000 commits | 120 to 130 | 120 to 140 | 21 to 25 | 51 to 59 |
| A write, with its sync | 9 to 14 | 7 to 14 | 12 to 17 | 9 to 22 |
| To prepare and run a point read, just after a sync | 0.3 to 0.5 | 0.3 to 0.4 | 0.3 to 0.4 | 0.3 to 0.5 |

A worker sends the 1 GB to `curl` in 1.2 to 1.6 s.

### Backups

[A continuous backup](../docs/operating/backups.md#a-continuous-backup) was measured under `bench app`, with up to 1,000 busy tenants and 60 ms to its bucket, by `go test -tags faults ./e2e -run xxx -bench Following -benchtime 1x`. Each figure is from one run.

| | |
|---|---|
| Worst lag, at 1,000 to 10,000 commits a second on 12 cores | 2.5 to 2.7 s |
| Worst lag at full load, after a worker is killed, and after one hangs | 4.6 and 5.9 s |
| Requests to the bucket | 3 a second for each process, and more for each checkpoint's files: up to 21 at 10,000 commits a second |
| More CPU on workers, at 10,000 postings a second on 32 idle cores, into a directory, in three runs | 0.6 to 2.1% |
| The same on a crowded machine, into the bucket | 1.8% at 400 commits a second of an application's traffic, 2.6% at 5,000 postings, and 8.4% at 10,000 |

#### Restoring a cluster

[A restore of the cluster](../docs/operating/region.md) was timed with four workers on one busy machine, and a bucket 60 ms away. The tenants were small, and a worker was killed meanwhile.
`go test -tags faults,long ./trials -v -run RegionIsLost -region-tenants N` repeats it.

| Seconds | 20,000 tenants | 200,000 tenants |
|---|---|---|
| From the command's start to the first answer | 1.7 | 1.8 |
| A tenant's first request, if it was idle | 0.3 to 0.4 | 0.3 |
| The same if it was busy, at most | 1.5 | 1.2 |
| Until all is copied | 19 | 38 |

When 3,960 recently active tenants of 40,000 were all asked for at once, the last was answered 13 s after the command's start.
A tenant of 1 GB, none of whose large files were copied yet, gave its first row in 0.8 s and all its rows in 5 s. But 190 scattered rows took 25 s, since each page was a trip to the bucket.

On 12 cores and one disk, three workers copied 40,000 tenants and 1.1 GB from a directory in 8 s.
Beside 1,000 commits a second that took 13 to 16 s, and the commits' p99 was 27 to 81 ms, against about 10 ms afterwards. [Taking 10,000 small tenants back](../docs/tenants/data.md#restoring-many-tenants) to an earlier time took 6 s.
