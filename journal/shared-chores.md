# Sharing the janitor's work, and resting while idle

## The problem

On S3 one janitor visited 13 tenants a second, or 1.1 million a day. A group's tag calls it to every tenant, and to find those it read every head, at 224 a second.

## Who does what

| Option | |
|---|---|
| Each worker owns the names that hash to it, and lists `due/` for itself | Every worker pays for every listing: $780 a month for 300 idle ones. A share waits while its worker is slow, and has two owners or none while views differ |
| Put the share in a reminder's key | Release 0.5.0 writes other keys, and a pass over all heads still couldn't be divided, since S3 lists by name |
| **One worker lists names, and hands each to the worker with the least under way** | Chosen. A listing gives a thousand names, so one worker finds about 5,000 a second. Nothing is owned, so nothing moves |

A visit is the same function as before. It claims the name, reads the record again, and asks one function which files are needed. So tags and legal holds don't depend on who makes it.
For the finder to stay cheap, `Due` no longer reads heads, and the visitor removes its own reminder.

Plans and visits used to take turns. Side by side, a plan may pass a name that is being visited, which then sets its next time by the old record. So a visit ends by reading the record once more.
A plan also began again at the first name whenever a tag was added, so with daily tags and a long pass the last names would never have been reached. It now goes round from where it is.

At most 512 visits run at once on S3, for Amazon's rate of writes, and 32 on stores. Each worker runs 2 to 16, fewer while its clients wait.

## An idle cluster

Each note of a log is two writes, since the worker's mark follows it. The commit "Note an idle worker's log every two minutes on S3" had a worker with no replicas do that, and note at once when it got one.
It was taken back, since [it could lose a commit](bugs/idle-workers-old-disk-passes.md): a copy of the disk from those two minutes passed if the worker stopped before that note was stored.

To count no fsync until the note is stored would close that, but wasn't built. It would cost every wake of a quiet cluster about 100 ms, and have the others take that worker's disk for slow.
If storage failed just then, the worker would have to choose between acknowledging nothing and the same loss. The notes cost about $5 a month for a worker.
To count any missing replica as lost after an idle note would have made a power cut at that moment need an operator.

The janitor's listings cost as much as writes, so it asks every 25 s while nothing is due. A minute would have broken the promise that a purge ends within one.

## Measured

`BenchmarkChoresOnS3`, as for [the lists of leases](lease-lists.md#measured). Each rate is of one run, over the first 40 s at most, in which each worker's gate is still widening from 4 to 16.

| Tenants a second | Sealing | Expiry, with compaction |
|---|---|---|
| Before: 6 workers and 600 tenants, on crowded cores | 5 | 9 |
| 2 workers and 600 tenants, on crowded cores | 9 | 9 |
| 6 workers and 2,000, on quiet cores | 59 | |
| 20 workers and 6,000, on quiet cores | 139 | 113 |

A visit to each of 20 million tenants every day takes 231 a second. By extrapolation that needs about 40 workers, and the limit of 512 visits at once allows little more. Only tenants that were active a week earlier are visited for expiry, so a group's tag is the larger job.
A plan's progress is only in memory, so a new finder reads the first names again.

In five idle minutes three workers made 12 listings, where they had made 60. With the rare notes they made 29 writes and not 366, which is 84,000 a month for each, against 1.05 million.
