# A new worker founded a second cluster beside running workers

Status: fixed
Area: cluster
Severity: loss

**Found** by an independent tester (a model), in a run that started workers and stores on empty directories, and then gave them their own back.

**How it showed** The first group's stores were on empty directories, and the running workers refused them. A worker on a new directory gave them an identity and served. Existing tenants got 404, and one that was created there was gone once the stores had their directories again.

**Cause** There were two ways past the check against the running workers' storage. Without a view from the coordinators, it passed. And `bind` checked the identity that it first read, and then adopted whatever `storage.Identify` found or made, though the stores might have been swapped in between.

**Fix** `storage.IdentifyIf` has each identity that it meets approved before it settles or makes one. Empty storage gets an identity only from a worker that has a view from the coordinators. One that had to go without waits 10 s more, since coordinators that return know of nobody until the workers have registered again. Storage that has an identity, or the data of release 0.1, needs no coordinators.

**Tests** `internal/cluster/binding_test.go`, and in `e2e`, `TestANewWorkerFoundsNoSecondClusterWhileTheCoordinatorsAreDown` and `TestANewClusterStartsThoughItsCoordinatorsComeLast`.

**Wrong guess** That any view from the coordinators would do. A worker that waits for them can be the first to register.

**Cost** A new cluster doesn't serve before its coordinators do, and starts 10 s later if they answer over 3 s after its workers start. Commits are untouched.

**Left** [With no other worker registered](new-worker-founds-second-cluster.md), it still happened, until `paddock init` replaced this check.
