# Objects that a backup's place won't give

**Problem.** A run took every listed object for one that a restore could read. After a lifecycle rule had archived them, it
[passed as whole](bugs/archived-backup-passes-as-whole.md), or [failed for good](bugs/archived-file-ends-tenants-backups.md) if the tenant was busy.
An object can be listed and unreadable in three ways, and a listing shows only the first:

1. Its class is `GLACIER` or `DEEP_ARCHIVE`.
2. Intelligent-Tiering has moved it to an archive tier, which leaves its class as it was. Other servers have classes of their own.
3. Its key is disabled, or a policy or a file's mode denies it.

**Options.** The prices are estimates, at $0.0004 for 1,000 reads and hourly snapshots. Nothing ran on Amazon. Tallybook's place is taken to have 40 million objects:
40,000 active tenants, a checkpoint every ten minutes, and a week of history. Writing them costs about $870 a month.

| Option | Finds | Reads for a snapshot | A month |
|---|---|---|---|
| Go by the class | 1 | 0 | $0 |
| And read a byte of each object of a doubtful class | 1, 2 | 0 without such classes | $0 |
| Read a byte of every object | 1, 2, 3 | 40 million | $11,500 |
| Store one tiny object under each key that a write reports, and read those | 1, and disabled keys, but not of what 0.5.0 stored | A few | $0 |
| **The class, each doubtful object, and a random 100,000 of the rest. One refusal has all read** | 1, 2, 3 | 100,000 | $29 |

**Choice.** The last. It is exact for classes at any size, and for refusals up to 100,000 objects. Above that, a key or a policy that covers one object in 10,000
escapes one snapshot with a chance of e^-10, and each snapshot draws afresh. A single denied object among 40 million takes 400 snapshots on average to find.
`backup check` reads everything. The manual states that limit.

After a refusal, every snapshot reads a byte of all objects until a prune has taken the refused ones, which is eight days by default.

What is unreadable goes the way of what is lost, so no new mechanism copies it again. There are two exceptions, since it may come back:

- A restore waits for it, and doesn't advise giving it up.
- A follower that can't read a copy which it must set aside starts again. For a lost layer it goes on, as there is nothing to keep.

**Wrong guesses.**

- That it was enough to add refusals to `ruined`. A policy that denied reads for a minute would then have let a tip drop a deleted tenant's copy with no aside.
- That a run could build on nothing if the latest snapshot's own object is archived. Only that object says whose backups the place holds, so the run refuses.
- That a run's own files need no check. It judges small ones from memory, so a place that takes writes and refuses reads passed. It now reads back a byte of each.

## Every run tries every object

The sample, and the runs that read only what had changed, let [a run exit with 0 for a snapshot that couldn't be restored](bugs/large-backup-succeeds-though-it-cannot-restore.md).
An exit status is what a script goes by, so it now rests on no sample. Nor does a prune, which deletes the earlier snapshots.

| Option | Why not |
|---|---|
| List the place in each run, and keep the sample | One refused object among millions would still pass |
| Try only the objects that the snapshot needs | A snapshot has its tenants' history, so that is nearly all of them |
| Try every object for a follower's hourly snapshots too | It would cost Tallybook the $11,500 a month above, and the follower's lag would suffer each hour. Nobody gets an exit status from those |
| **Every run, every prune, and a follower's first snapshot of each day try every object** | Chosen |

**The cost.** A run makes one read of a byte for each object, one listing for a thousand, and reads the whole index. One that found no change used to make none of those.
`BenchmarkTryingAnObject` gave 97,000 objects a second for a cached directory, and 2,600 for SeaweedFS on the same busy machine. Nothing ran on Amazon.
There, 512 reads at once of 20 ms each would allow 25,000 a second. Tallybook's 40 million objects would then take 27 minutes and $16 for a run, and its follower's daily snapshot and prune about $1,000 a month.
So a cluster of that size that wants a backup every few minutes needs `--follow`.

Each comparison of all wrapped keys now reads their objects, which are tiny and have checksums. That is one read for each key in every run, and each hour for a follower.

A probe now returns the object's size, which costs nothing more, so a file that was cut short counts as lost. Damage inside a file still needs `backup check`.
