# Trying eight late fixes

By an independent tester (a model), on the real program. It found [a stale read](../bugs/stale-read-after-busy.md), [foreign workers in the roster](../bugs/foreign-store-adds-workers.md)
and [a tenant that can't sleep](../bugs/undone-write-keeps-tenant-awake.md).

## What held

| Tried | Count |
|---|---|
| Load with a checker, through kills, pauses, cuts, damage and lost coordinators | 15,643 acknowledged writes, 52 faults |
| Rival creates, imports, forks, undeletes and changes of named tokens, on slow stores and a slow mock bucket, some with faults | 259 rounds; 110 deleted tenants came back whole |
| Random requests of several statements, replayed in SQLite. Only the stale read and the first lead showed | 104,800 statements; 15,082 keyed resends |
| Resends after a failover and after a sleep, with the same answer and txid | 510 each |
| The Go client's far stamp, sent by HTTP, finds a receipt and runs nothing | 210 repeats, 6 unused keys |
| Listed usage never fell, with paused and cut stores and killed workers | 13,473 entries, 32 faults and moves |
| `accept-loss --stores`, with 0 to 400 ms each way to the stores | 4 losses, 4 healthy groups |

The Go client's own retry in 0.2.0's spelling was only read. Nobody checked that the usage run met a checkpoint that landed unanswered.

## Leads

- One resend of a write in an open concurrent transaction got `STREAM_EXPIRED`, with no fault but a very busy machine. The transaction may have been lost meanwhile. The same steps passed 400 times.
- A request that reads an old snapshot, ends that transaction and then sends a stray `COMMIT` or a `BEGIN IMMEDIATE` names the latest txid. A fork at it differs from the only rows shown. Seen, and arguably right.
- A worker of another cluster whose `--stores` names these stores may pass on its members as a foreign store does. Not run.
- Foreign members of another edition might make a starting worker wait (`AwaitCluster`). Not run.
- `Engine` estimates the memory of running connections as those open less its streams (memory.go), but a lingering stream has no connection. Read only.
- A long import republishes its head twice a second. What that leaves in a bucket with versioning wasn't measured.
