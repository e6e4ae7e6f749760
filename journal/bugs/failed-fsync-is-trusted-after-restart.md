# A record whose fsync had failed counted as on disk after the restart

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Three workers ran on ext4, on a thin volume whose pool was full for a moment. An INSERT's fsync failed, and they exited. After the
restart the resent INSERT got 200, as did ten more. Then came a power cut that kept all that was synced. The tenant waited for good, and `accept-loss`
dropped everything since the checkpoint.

**Cause.** After a failed fsync, Linux keeps the pages in its cache and marks them clean. The next process read the record from there, and its own
fsync succeeded without writing. The disk had a hole, and every later commit built on it. The failing disk of `-tags faults` couldn't show that, since
it did the real fsync and then reported an error.

**Fix.** A start writes the entries of the last segment that has any again, from the very bytes that it replayed, and syncs them. No earlier segment can have
such pages: a write begins only once the one before is on disk, and a start does this before it writes anything new.

| Option | Outcome |
|---|---|
| Drop the cache, and then read | The kernel takes that as advice only |
| Read with `O_DIRECT` | Not every file system has it, and each start would read the whole log from the disk |
| Write the whole log again | Up to 8 GiB at each start, for no more safety |
| Write the last segment again | **Chosen.** It costs a start up to 16 MiB of writes and one fsync |

The failing disk now lists the bytes of a failed fsync in an attribute of their file. They stay readable until `fault.PowerCut` zeroes them, unless they are written again.

**The same mistake elsewhere.**

- The log's eraser synced through the writer's descriptor. Linux reports a failed write once to each descriptor, so the eraser could take the error of a
  commit whose own fsync then succeeded. It now opens its own. This was found by reading, and has no test: it needs a write that really fails, between two calls.
- The stores don't have it. A file enters the index only after its own fsync, on a descriptor opened before its write. Pebble writes its log's content and its
  manifest anew whenever it opens. The guess that it keeps the old manifest when its log is empty was wrong. A test now holds it to both.
- Labels and the files in `cluster/` are written to a new file each time, and renamed after its fsync.

**Tests.** `TestWhatAStartFindsAfterAFailedFsyncSurvivesAPowerCut`, in `worker/replication/wal` and in `store/disk`. Only the first failed before.
`paddock verify --faults failed-fsyncs` reported a lost write at its first fault with the fix taken out, and passes with it.

**Review** of the verifier's stops, by an independent tester (a model). `TestEveryFaultOnEveryRole` is as strict as it was: `nemesis.Single` leaves out the three kinds that it named before, and the new stops,
and each kind keeps its victim. The stops draw from their own stream, so a seed keeps the order of its other faults, though a run of fixed length reaches fewer. They only add checks of safety.
Each counts as several faults with every worker as a victim, so while it lasts no tenant has to be served, and redundancy has no 30 s limit. That is more than `stop-slow-storage` needs.
