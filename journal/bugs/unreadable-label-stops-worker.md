# A worker didn't start if the first copy of its label couldn't be read

Status: fixed
Area: cluster
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** Reading `log/label` failed with EIO, as on a bad sector, and `cluster/label` was sound. The worker exited, and advised emptying the directory, which throws its log away.

**Cause.** `readLabel` returned at the first error of a read. It also read each file whole, so a bad first block hid the copy in the second.

The new tests confirmed a lead too: with a log and neither label, a worker started under any name, and labelled the directory as its own. A missing file had passed for a new directory.

**Fix.** Each of the four copies is read alone, and the first sound one restores the rest. With a log and no label, nor release 0.1's marker, the worker refuses to start, as it does when all are damaged. It costs nothing.

To refuse every such directory was wrong: the first release's archive has no marker at all. It is known by a saved record with no `cluster/storage`, which no later build leaves.

**Tests.** `TestAWorkerStartsFromTheLabelThatItCanRead` and `TestALogWithNoLabelIsNobodys` in `cluster`. No test has a file whose first block alone is unreadable.
