# After a new package was installed, a crash upgraded one node

Status: fixed
Area: operations
Severity: outage

**Found** by an independent tester (a model), by reading. `fleet run` started a node that had ended from the program's path. Between installing a package and restarting the service, that is another release.
The node would then convert its directory out of turn, and where releases don't mix it would wait. If the path held no program, the whole host stopped.

**Fix** Nodes are started from `/proc/self/exe`, which is the running program even once it is deleted. The kernel would then call them `exe`, so each takes the name of its first argument.

**Test** `TestAPlannedFleetServesAndSurvivesAHost` replaces the program before it kills a host's nodes.
