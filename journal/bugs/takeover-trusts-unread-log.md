# A takeover counted damaged logs as copies, and the one sound copy was dropped

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant had 20 acknowledged rows. A bit was flipped in one running standby's log, and later in the other's. The writer was killed, and came
back with its disk whole. The tenant then waited for good, and `accept-loss` left no table.

**Cause.** A new replica shares the records of its worker's earlier one, and counted them as stored without reading them. So the new head was published before the
replay found the damage. It didn't name the old writer, which therefore dropped its sound log (F2).

**Fix.** T4 now counts an adopted record only once it has been read back. A damaged one ends its process before that, so no head frees the sound copy. The rule also holds
when a writer replaces its own standbys, since that head frees a copy too. In the model, `worker/ok/rot` holds, and `worker/naive/T4-adopt-unread` loses a commit in 23 steps.

The status had also said "All is well" after each flip, since nothing read a running standby's log. With one standby, that left a single copy. So each worker now reads its log back, at 8 MiB a second with 10 s
between passes, and exits at any damage, which has the other members make new copies. It reads through the kernel's cache, so it finds just the damage that a takeover would meet. To read past the cache
would compete with commits for the disk, and wasn't measured.

**Cost.** Each member that stays reads the tenant's log, about 2 MB at most, at each failover, move and change of standbys. Answers wait until two have. On a slow disk that could
outlast the 5 s that a takeover had to settle its head, and it would then have begun again for ever. So those 5 s now count from its last progress.

**Tests.** `TestTheOneSoundCopyOutlastsATakeoverByDamagedOnes` and `TestATakeoverWaitsWhileASlowDiskReadsWhatItAdopted`, in `worker/replication/protocol`, and `TestAScrubFindsDamageAndNothingElse` in `worker/replication/wal`.

**Review** by an independent tester (a model). The model's new cases only add states, and the switches that restrict faults apply to the new cases alone. But a log rots as a whole there, and reading takes no time.
So it missed [damage before a record](damage-before-a-record-loses-it.md) and [the wait for a slow disk](slow-log-read-stops-commits.md).
