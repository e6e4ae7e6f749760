# A level that couldn't be saved at first was never saved

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model), before any release had it. The nodes' directories refused writes during `upgrade finish`, and worked again just after it. Twelve seconds later the file still had level 1.
With all other nodes down, a worker of the earlier release then started on its directory, whose log had records of level 2. Nothing was lost in that run.

**Cause** A node hears of each level once, and tried once to save it.

**Fix** It tries again each second until it succeeds. To wait for the save would let one full disk hold up the node's connections.

**Test** `TestALevelThatCouldNotBeSavedIsSavedOnceTheDiskWorks` in `internal/cluster`.
