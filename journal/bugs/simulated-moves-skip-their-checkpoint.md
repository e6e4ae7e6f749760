# The simulation took a true "not redundant" for a false alarm

Status: fixed
Area: tests
Severity: minor

**Found by** a developer (a model), in seed 21891, and in 73009 with `-unannounced`. No real node was at fault.

**How it showed.** In a world with no fault but moves, the status said that it wasn't redundant.

**Cause.** The status was right. In both runs a move inherited 2 to 5 MB of log, which the simulated disks took over a second to read. So the new lease did without standbys (T4), in one seed after a rival had claimed it.
In the other, the poll met the repair that followed. The promise is about ordinary moves, and a real one checkpoints until 128 KiB are left, up to three times. The simulated one never did.

**Fix.** In such a world a move now checkpoints as a real one does. The check is the same. A move with a short log is the same step as before, and every world with faults keeps the abrupt kind.
With those two seeds' weather, 11 of 30 timings failed before, and none does now.

**Wrong guess.** That the second seed was a queued copy taken for a repair, as 15273 had been. Its lease really had begun as one.

**Test.** `TestSeedsThatOnceFailed`, which has both seeds in both modes, and replaces the test of 73009 in one.

**Checked** by an independent tester (a model), who wrote none of it. This changes the workload of healthy worlds, but to what `warmInRounds` really does, with the same limits. No check is weaker, and both seeds still run.
