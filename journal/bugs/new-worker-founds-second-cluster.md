# A new worker founds a second cluster on stores that lack their mounts

Status: fixed
Area: cluster
Severity: loss

**Found** by an independent tester (a model), in a run that started workers and stores on empty directories, and then gave them their own back.

**How it shows** The first group's three stores are on empty directories, and a worker starts on one too, while no other worker is registered with the coordinators. It serves: existing tenants get 404, and a tenant that is created there takes writes. Once the stores have their own directories again, that tenant is gone. The other tenants lose nothing.

**Cause** A new directory learns of the cluster's storage only from the running workers that the coordinators list (`View.checkStorage` in `internal/cluster/binding.go`). With none, it takes empty stores for a new cluster's, and gives them an identity.

**Fixed in part at first** [Two forms](new-worker-skips-check-of-storage.md) in which other workers ran went. Two were left:

- Every other worker is down, or cut off from the coordinators. Coordinators keep nothing through a full restart, so the nodes that run then see exactly what a first start shows them. Only an explicit step that founds a cluster could tell the two apart, and 0.2.0's deployments have none.
  Coordinators that stayed up do list the workers that are down. Refusing on their word would also stop a cluster that is rebuilt on purpose with other names or fewer workers.
- The coordinators start at most 3 s after the new worker, or just before it, and it registers before any running worker has registered again. An independent tester (a model) saw this in 6 of 9 runs with the two starts at most 1 s apart, and in none of 6 with 1.5 to 4 s between them. The coordinator had been down for 10 s. A wait there would delay every first start. The stores could be asked which workers have called them, which was not tried.

By reading, two short windows remain too: a store of a later group that joins calls `storage.Identify` with no such check, and a swap between reading an identity and settling it could copy it to empty stores.

**Fix** No node founds anything now. [`paddock init`](../founding.md) draws the cluster's id, and writes it to storage once. A worker is given that id, and takes
only storage that has it, so it needs no word from coordinators or other workers. A store of a later group no longer writes an identity, and a worker settles one only through calls that carry it.

**Tests** `TestANewWorkerAloneFoundsNoSecondCluster` and `TestANewWorkerTakesNoOtherClustersBucketWhileTheCoordinatorsAreDown` in `e2e`, and `TestANewDirectoryTakesOnlyItsClustersStorage` in `cluster`.
