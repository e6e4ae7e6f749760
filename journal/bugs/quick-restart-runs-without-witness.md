# A node that is restarted at once runs without its witness

Status: fixed
Area: cluster
Severity: outage

**Found** by an end-to-end test in CI, which killed a store and started it again within 35 ms. The proofs had not been released.

**How it shows** The new process says that a process on a copy of its directory holds its witness. It has no proof at this start or the next, so it needs all its peers, and the status names it until it is restarted.

**Cause** The lock belonged to the open file that was mapped. So it lasted until the kernel had freed the dead process's memory, while the directory's lock went with its descriptors.

**The fix** The page is mapped through a second open file, which has no lock. The kernel still closes descriptors one by one, so a start also waits up to a second for the lock.

**Test** `TestAStartGetsTheWitnessOfAProcessThatIsStillDying`.
