# Answers on the disk, reports of page reads, and restores before a first migration

By an independent tester (a model), on the real program. It found one bug: [a slow disk delays resends](../bugs/slow-disk-delays-resends.md).

## What held

| Tried | Count |
|---|---|
| 8 clients sent requests that rolled back, with answers of 2 to 960 kB, to 40 tenants of one worker, and sent them again. The worker's disk was filled, frozen or slowed, the file of answers was damaged or failed a write, or tenants were moved and put to sleep | 10 runs, and over 20,000 resends. Each got its first answer, or `STREAM_EXPIRED` after damage or a change of writer. No rolled-back row appeared, no acknowledged one was lost, and a neighbour's transactions were never refused. The file closed once all tenants slept |
| A query, a cursor and three kinds of write read 30 cold rows from stores 100 ms away. The writer was paused for 0.8 s first, and then in some runs killed or stopped, or the stores hung | 25 requests. The pause alone failed none, hung stores were given up after 8 s, and no write applied twice |
| `backup restore` of 60 tenants with sound, dropped, stray and unreadable lists, or golang-migrate's table: to the same cluster, to another, and from a past commit | 180 restores. None took a migration that its source didn't |
| The same, from each commit of tenants that 0.1.0 and 0.2.0 had migrated or restored | 29 restores. None took a migration twice |
| `retryingFetch` with wrong clocks, behind a gateway that drops answers and adds, repeats, replaces or strips the stamp | 240 calls. None applied twice or in part |

## Leads

- One failed call or damaged block loses the kept answers of all tenants. Read, not run: until the last of them ends, which may take 5 minutes, new ones stay in memory.
- The file of answers never shrinks while it holds any, so a trickle keeps the room of an earlier peak.
- A tenant whose own SQL wrote only unknown rows to `libsql_migrations` takes its migrations, but its restored copy needs `--has`.
- Not tried: a real device that is slow, a purge's erasure of kept answers, page reads through the proxy, and a delayed rehearsal.
