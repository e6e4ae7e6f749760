# Leads in memory, and in waits under load

These are suspicions and oddities that are still open. Many were seen on starved cores, where the bounds on time aren't promised.

## Memory

These were only read.

- A log's index takes 32 bytes for each record, and the log's limit goes by the disk alone. While storage is down, 8 GiB of postings would be about 14 million records, which is too many for a worker of 512 MB.
- A worker that has asked to stand by for no further tenant still takes those that it opens or inherits. A tenant that moves away from it then keeps it as a standby.
- The proxy takes 100,000 connections whatever its memory, and each may hold a body of 64 KiB and an answer of 16 KiB.
- A forwarded answer may have 2 GiB, which wasn't tried against the forwarding worker's memory.
- `Engine` estimates the memory of running connections as those open less its streams, but a lingering stream has no connection.
- Someone who makes up many tokens can take most of a proxy's room for adapters' bodies.
- A run with 210 clients on workers of 512 MB had 1,660 refusals for the memory of open transactions. A leak wasn't ruled out.
- Several slow snapshots can together hold a tenant's whole share of unsaved pages. A write that is short of room for pages gets 429 at once, while one that is short of room for its receipt waits.

## Requests that took long

None of these was traced.

- With `--memory 128MiB` and `--cache-disk 4MiB`, six requests beside transactions of up to 15 MB took 18 s or more.
- With about 300 MiB of disk free, scans of tenants of some tens of MB met `SQL_TIMEOUT` on a busy machine. So did six sorts of 400,000 rows.
- While disks hung, three large transactions ended after 21 to 28 s with 504 or 429, for lack of room for unsaved pages.
- When every node's fsyncs went to 0.4 s for 14 s, six workers refused a fifth of only 500 writes a second. They had had that load for just 4 s. We suspect that admission takes the delay for a queue, and narrows its gates in vain.
- `paddock verify --proxy --seed 270108411 --duration 6m` failed on starved cores, since a `VACUUM` got its 503 after 10.3 s while storage was down. That tenant's last two had run for 1.8 and 1.4 s. So this one probably waited the allowed 9 s, and the verifier also counted its SQL's own time, which the promise doesn't. The next run had another, of 10.7 s.
- That run, with `--proxy --concurrent --seed 270108977` at a load of 200 to 300 on 20 cores, also failed in two other ways. Two forks took 10.3 and 14 s. And 113 requests failed under single faults, mostly with the proxy's 429, about 10 to 20 s after a worker had shed a few.
  On quiet cores its first 12 faults, which include those, passed. By reading, only answers widen a way that shedding has narrowed, and time doesn't. So four requests that wait for a writer may hold up all others with no route.
- Under several faults, a few requests took 10 to 13 s: through the proxy, to a tenant of 600 MB, and on links of 8 Mbit/s.
- A request that has waited over 9 s for memory gets 504 at once when its writer dies (4 of 4), though it had not begun. By reading, waits for a core or for memory after SQL has begun are reported as running time.
- On saturated cores, the `stampede` and `large` benchmarks got `OVERLOADED`, a few tests timed out once each, and one worker took 60 s to write its first line. [What gives way first](../trials/tests.md#how-near-the-trials-come-to-their-bounds) was measured.
- With a thirtieth of a core, callers that queue for one tenant got 429 while their only proxy restarted, in 2 of 9 runs, and in 3 of 9 on 0.6.0. With a seventh of a core none of 36 runs did. We suspect that the stopping proxy takes starved transactions for ended, and that each then keeps the write turn for 5 s. `TestRestartingTheOnlyProxyFailsNoTransactionAndNoSocket` is the load.
- Under several faults or overload, a few requests through the proxy took 10 to 18 s. The proxy takes a live worker that is past the deadline to be running SQL.

## Slow repairs

- With 8,000 open tenants, `redundant` once took 30 s or more to return after a worker was cut off. After overlapping faults it took 23 s and 28 s.
- After a restart of one of three workers with 36,000 open tenants, 11,000 still lacked a standby 35 s later. All nodes and the load shared three cores.

## Seen once

- In 0.5.0, with no fault, a `COMMIT` that met a change of its tenant's limits got `STREAM_EXPIRED`. By reading, `errLimitsChanged` has it sent again after its transaction has gone, and that is unchanged.
- With large commits on crowded cores, one recorded history had 429s after 9 s and a 504 at 10.04 s. Another had one 503 at 10.06 s while storage was down. Neither was traced.
- `TestADryRunTakesAFolderOrTheStoredMigrations` ran out of time while it created a tenant, on a crowded machine. It then passed 96 runs under load.
