# A write to the spill file or the disk cache that alone hangs is never noticed

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it, on real processes. It breaks these promises: a worker whose disk hangs fails `/readyz` and gives up its tenants, and every request is answered within 10 s.

**How it showed.** The writes to one file were held, while the log and the probe stayed well. If it was the spill file, all ten tenants of that worker got 429 or no answer for the 49 s watched.
If it was the disk cache, cold tenants that opened there got 503. `/readyz` stayed 200, and the status said "All is well". Each showed in 2 runs of 2. Nothing was lost.

**Cause.** As with [reads of temporary files](hung-temp-read-goes-unnoticed.md), these writes were given up once the disk was found to hang, but weren't watched themselves.

**Fix.** `Disk.WatchWrite` watches both. So that a busy disk doesn't pass for a hung one, only the one system call counts, which writes 512 KiB at most and has 5 s, as the probe's fsync has.
The wait for the cache's other writers doesn't count. Nor does the wait for a large hole in the spill file, which now happens at a lock of ours.

**What is not changed.** Making holes, truncating, and writing temporary files or the cache's index aren't watched. If one of those alone hangs, nothing notices.

**Cost.** Two atomic additions for each such write, and a shared lock for each spilled page. We didn't run the fix on a saturated disk.

**Tests.** `TestASpillThatAloneHangsIsNoticedAndSlowOnesAreNot` in `pages`, and `TestAWriteToTheDiskCacheThatAloneHangsIsNoticed` in `pagefile`.
`TestASpillThatHangsIsGivenUpAndOverwritesNoLaterPage` expected the disk to count as well while its write still hung. It now expects the opposite, and makes its last check with a disk that knows of no hang.

**A verdict on the changed test**, by an independent checker (a model). It is as strict as before. The old expectation was the bug itself, and only set up the next check, which the fresh disk now does.
Each of three changes to `spill.go` fails it, at the check that is meant for it: ignoring writes that are late, never counting one as returned, and not watching the write.
Its last write goes to the fresh disk, so it no longer shows that the first counts as well again. `TestAWriteToTheDiskCacheThatAloneHangsIsNoticed` checks that of `WatchWrite`.
