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
