# Which tenants are open, and which have changed, on S3

## The problem

After two workers restarted, the status read every head to find the leases that nobody remembered. At 224 heads a second, 20 million take 25 hours, and an upgrade waits ten minutes.
A backup read every head too, and listed its whole place, however little had changed. Stores have an index of leases and remember recent changes. A bucket has neither.

## Where to keep the index

Only the chosen option was built. The other figures are estimates.

| Option | For | Against |
|---|---|---|
| Let a head's size say whether it is open, and list all keys side by side | No write, and exact | 20,000 listings, so it still grows with the idle tenants. Every old head needs rewriting |
| Read the heads whose `LastModified` is recent | The same | The same listings, and it trusts the server's clock |
| Write the list behind, and keep its tail on the worker's disk and a second one | No wait, and a write every few seconds | A lost disk, an old copy of one, or two workers down mean the full scan. Those are the very cases that need the list |
| Write the list beside the head, and let both finish before the tenant serves | No wait | A crash between the two leaves a lease that no list has. It has no commits, but blocks its tenant once a member is down, while the status says redundant |
| An empty object for each lease | Simple | A write for each takeover, and a lost zone has 400,000 |
| List a name only when it wakes, and read all lists | No write for a takeover | The status reads all 400,000 open heads, not two workers' |
| **A list for each worker, written first, with its standbys' tenants on it too** | Trusts no disk. Takeovers are free, and it tells a backup what has changed | A first wake waits for the rest of one write |

A list is a summary and eight lanes, each replaced by conditional writes. With one object, a wake would wait for the write before its own, and send the whole list. With an object for each batch, someone would have to delete them.
Lists go by the worker's name and not by its start, so none is ever retired, and no registry is needed to notice one that has gone. The price is that two processes may share one, so each inherits whatever it finds.

A write that was given up may still arrive, and a paused process may still send one. No rule without time can end that, short of rewriting each head. So a listing lasts for 20 minutes, and an heir keeps a name for 40.

`TestNoLeaseAndNoChangeIsEverMissed` kills, pauses and doubles workers while calls fail and arrive up to 15 minutes late, and checks the lists after every write. It caught six of seven rules that were weakened in turn.
The seventh, a wake during a tidying, needed a test of its own.

**A wrong guess.** The status first skipped the leases of writers that hadn't restarted, and stored the workers' starts as checked. Such a writer may be the only one left that knows of a lease, and its own restart would then have needed no scan.
The starts are now stored only once no running worker has a lease to repair.

## Backups

The cursor from which a backup asks is kept in the cluster's storage, and stored only after a snapshot that is whole. In the place, it would have survived storage going back, and a tenant that had gone back with it would be on no list.
On stores the cursor has each store's uptime, so a clock that is set back shortens no span. Their memory is of 131,072 changes or more, so a very busy cluster on stores still makes full passes.

Changed heads are listed, and never settled unless they are in doubt. A store notes a settling as a change, so each run would have handed its names on to the next.

A daily full pass on S3 would still have read 20 million heads. So each row of the index keeps a hash of its head's ETag, and a listing of keys shows which differ.
Under 10,000 objects and tenants every run is a full pass, since that is cheap and keeps the stronger promise. A rule by the last pass's duration would have made a run's promise depend on the machine's load.

The hourly snapshots of a continuous backup still list the place, now side by side. They merge all their layers anyway. A follower on S3 still lists all heads when a worker restarts, and could use the lists.

## Measured

`BenchmarkChoresOnS3` in `e2e` runs six workers on SeaweedFS, behind a relay with Amazon's delays: a median of 30 ms for a read, 60 for a write, and a slow call in 200.
These are single runs, or two where there are two figures. All but the wakes ran on a crowded machine. The sizes for 20 million are extrapolated.

| Seconds until redundant, with 600 tenants open | 3,000 tenants | 30,000 |
|---|---|---|
| Two workers are stopped and start, before | 14.7 | 72.9 |
| With lists | 2.7 | 2.8 |
| Two are killed and start, before | 11.5 | 221 |
| With lists | 8.7 | 5.5 |

The failovers of the last row made 18 and 24 writes of lists, beside 1,177 and 1,281 of heads. A whole zone that crashes still costs a read for each name on its lists, which is minutes at 400,000 open tenants.

| Seconds for a backup with 100 tenants changed | Small | Ten times larger |
|---|---|---|
| On S3, before (3,000 and 30,000 tenants) | 30, 29 | 87, 82 |
| Now. The small one is a full pass, by ETags | 11, 11 | 10, 12 |
| On stores, now (12,000 and 120,000) | 4.6, 4.6 | 3.7, 3.2 |
| A full pass on stores, with nothing changed | 4.0 | 7.7 |

A snapshot still lists its parts, one for 256 tenants, and each run reads the day's snapshots to see whether to prune.

| 100 wakes a second on quiet cores, ms | p50 | p99 |
|---|---|---|
| Before | 141 | 238 |
| A tenant that is on no list | 176 | 332 |
| One that slept within 15 minutes | 142 | 246 |

So a first wake pays the difference between a write and the read that it overlaps, and misses its goal of 250 ms. No order of calls avoids that while the name must be stored first.
The way out is the fourth option above, with a new rule of the protocol: a takeover that has fenced the writer's list, and finds the name missing there, knows that the lease never served, and needs no member.
A longer stay on the list would spare more wakes, but the status and each backup would read more heads.
