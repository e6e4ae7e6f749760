# One store on another cluster's directory adds that cluster's workers to this one

Status: fixed
Area: cluster
Severity: outage

Found by an independent tester (a model), trying [the fix that lets nodes meet](standbys-that-never-met.md). It came with that fix. Nothing is lost, and SQL was answered throughout.

**Promise** With one store on another cluster's directory, "the other two serve, and take nothing from it" (docs/operating/storage.md).

**Steps** Stop a cluster, and start it with one store on a directory from another cluster, whose secret may differ. Put that store back on its own directory.
Starting the store while the coordinators are down does the same.

The other cluster's workers are now in `node list`, with their addresses. The status says `Workers that are down: staging-0, staging-1, staging-2`, and `status --wait` fails.
That outlasts a restart of every node, until each is removed by hand. Every run.

**Control** With the store's own directory, or with the program from before the fix, all is well.

**Cause** A store loads its directory's cached view, whoever's that is, and `introduce` (internal/cluster/meet.go) hands it to any node that lacks the coordinators, as all do for a moment after a full stop.
`roster.heardOf` takes every unknown member, even a worker whose `Storage` is another's. The roster forgets nobody, and is saved.

**The fix** A node passes on only the workers of the asker's storage. So a store, or a worker that has yet to learn its storage, hears of nobody at second hand. It costs nothing.
The tester's case then found all well. `TestANodeOnAnotherClustersDirectoryPassesOnNoneOfItsMembers` fails without the fix.
