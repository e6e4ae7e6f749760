# A fair comparison with PostgreSQL

**The problem.** A review (by a model) found that `bench compare` favoured each side in some way. PostgreSQL had no pooler, though Paddock's proxies were counted. Two thirds of PostgreSQL's callers were in other zones, though whoever routes tenants for us could route to shards.
Three small workers hid that one worker can't use many cores. And a client that answers at once holds the write turn for less time than any real ORM.

## The choices

| Question | Options | Choice |
|---|---|---|
| PgBouncer's mode | By transaction, or by session | By session. It is the cheaper, and Debian's 1.18 can't keep prepared statements otherwise. So it is the kinder to PostgreSQL |
| Where it runs | Beside the primary, or in each zone | In each zone, where our proxy is |
| A large worker | Fewer workers, or one that writes everything | One writer with two standbys, which is PostgreSQL's own shape |
| The client's pause | Go's timer, or a blocking `select` | `select`, since the timer can be a millisecond late, which is five times the pause |
| Bytes stored | The directories' growth, or the history that is made | The history: page files for Paddock, and the log for PostgreSQL. Directories shrink as history expires |

The benchmark lowers the priority of each backend by its process id. Through PgBouncer, the id in a connection's greeting is invented, so it now asks the backend itself.

## The first figures

These are of 1209169d, on an AMD EPYC that ran nothing else, with PostgreSQL 18. The systems took turns, three times. No request failed, and all books were right. Each cell has all three runs.

```sh
paddock bench compare --cores 8 --postgres-wal-mb 512 --zones 1ms --pause 0.2ms --warmup 4s --duration 20s mix@2000
```

| Callers in any zone, three workers | PostgreSQL | With PgBouncer | Paddock |
|---|---|---|---|
| A read's p99, ms | 3.7; 3.8; 4.4 | 4.3; 6.3; 770 | 5.8; 6.5; 6.1 |
| A one-request commit's p99 | 7.9; 13.2; 14.6 | 8.2; 21; 852 | 18.4; 20.7; 18.7 |
| An ORM transaction's p50 | 13.8; 14.2; 14.6 | 16.3; 20.2; 23.8 | 22.8; 24.3; 23.0 |
| Its p99 | 22.5; 27.9; 33.3 | 27; 45; 877 | 46.6; 54.3; 45.6 |
| CPU for a request, µs | 220; 213; 223 | 246; 259; 251 | 219; 233; 221 |
| kB between zones for a commit, with its reads | 16.4 | 16.4 | 22.0 |

| With `--local --one-writer` | PostgreSQL | With PgBouncer | Paddock |
|---|---|---|---|
| A read's p99, ms | 1.6; 1.7; 55 | 28; 116; 4,325 | 6.8; 7.2; 6.7 |
| A one-request commit's p99 | 4.7; 4.8; 83 | 31; 119; 4,325 | 23.6; 25.3; 24.6 |
| An ORM transaction's p50 | 7.4; 7.4; 7.8 | 12.5; 11.7; 2,425 | 27.7; 30.0; 28.9 |
| Its p99 | 10.5; 10.8; 87 | 51; 137; 4,356 | 83; 81; 82 |
| CPU for a request, µs | 199; 201; 200 | 252; 239; 208 | 182; 189; 187 |
| kB between zones for a commit, with its reads | 11.3 | 11.3 | 4.5; 2.7; 3.1 |

- **Paddock gains nothing from local callers on one large worker.** Every statement still waits for a standby's word, and all requests pass one proxy and one loop. Its transactions then take nearly four times as long as PostgreSQL's.
- **Don't quote the long waits of PgBouncer as a win.** With `--local`, all 23,000 requests a second pass one PgBouncer, which has one thread and was using 0.8 to 0.9 of a core. They also have only that zone's 64 connections. A real deployment would run several there.
- The second and third runs with callers in any zone lost time to other guests. We didn't trace the third run's stalls, which both kinds of PostgreSQL had. The small log that we wrote beforehand may have run out.
- PostgreSQL made 5.5 kB of log for a commit. Paddock stored nothing in runs this short, so its figure needs a run with checkpoints, which we haven't made yet.
