# A cluster started on its id without `pdk-`, and had other keys

Status: fixed
Area: access
Severity: outage

**Found by** an independent tester (a model), who read the code, and then wrote only the digits into `secret.id`, as a store's complaint prints them.

**Cause.** Directories and storage were compared by the id's number, but the prefix decides what tokens derive from. So the cluster served with the keys of its secret alone:
its own tokens failed, and those of an earlier cluster with that secret were genuine.

**Fix.** A worker compares its whole id with the storage's, and names both.

**Test.** `TestAWorkerRefusesItsClustersIDWithoutThePrefix` in `cluster`.
