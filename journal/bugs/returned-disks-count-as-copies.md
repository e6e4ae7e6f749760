# A tenant still waits after its workers get their own disks back

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it, on real processes.

**How it shows.** Two workers are started on old copies of their disks by mistake. Their tenants wait, rightly, and the error says to start those workers with their former directories.
Meanwhile any other tenant commits through them. The operator then puts the real directories back, whole. Both workers log `the log is damaged or an earlier copy`, and the tenants go on waiting.
Only `accept-loss` ends that. In our runs it then lost nothing, but it says that it may have.

It showed in 4 runs of 4. With no commit while the copies run, the tenant resumes. Before workers noted their logs, it resumed with such commits too.

**The promise.** "If the cause is a mistake, such as a missing mount, undo it: the tenant goes on by itself, with nothing lost" ([operate.md](../../docs/operating/recovery.md#tenants-that-wait)).

**Cause.** [The note of a log](recent-copies-lose-commits.md) is one offset for each directory, and a copy has the directory's identity. A start on the copy goes on in a later segment, so its first record raises the note past
the end of the real log. The real log then counts as damaged at its end, and every replica in it owes an unknown end, even one whose lease began and ended before the copy ran.
The real log does lack what the copy took meanwhile, but that belongs to later leases, whose missing replicas T2 notices anyway.

**Fix.** A start that finds less than its note says goes on as a new *branch*: a random number in its label, written once the damage is on disk. Each directory and branch has a note of its own, which only rises.
So the real log is compared with what it had reached itself, and so is a later copy of the copy. An empty directory no longer overwrites the real one's note either.

**Why the real log may count as whole.** A replica takes records only in the run that made it. Whatever the copy acknowledged is therefore in replicas with ids of a series that the real log has never had.
Asked for one, the worker answers that it is lost (T2), as on any other directory. Replicas from before the copy ran have all their records in the real log.

**Rejected.** To stop noting on a copy would leave its later commits unguarded for good. A list of ranges of offsets in one note can't tell the two logs apart, since both go on through the same offsets.

**Power cuts.** We checked by reading that a note is never ahead of the disk. It is at most the offset of the last `Synced`, which follows the fsync of every write before it. A segment's name is synced before its first write.

**Cost.** One small head stays in storage for each directory and branch that has taken records. A copy from after the real log's last note passes, as it does [anyway](recent-copies-lose-commits.md), however much the branch has taken since.
A copy that isn't noticed shares the real log's note, as does one that is killed before it has written its label. The real log may then still count as a copy, and its tenants wait for `accept-loss`.

`TestATenantWaitsIfItsWorkersGoBackToCopiesOfTheirLogs` in `e2e` shows it: without the fix the tenant still waits at the end.
