# A worker that an offline upgrade overlooked erases the groups

Status: fixed
Area: cluster
Severity: loss

**Found** by an independent tester (a model), with the real programs of 0.2.0 and 0.3.0 on SeaweedFS. No release had `upgrade offline` yet.

**Steps** Upgrade a cluster on a bucket while one host is off. Create a group, and give it a migration and a tenant. Start that host with its old program, and set the retention through its worker, as a load balancer might.
The call got 200. The group and its migrations were then gone, and its tenant took writes with no plan. The old worker also served cold tenants.

**Cause** Those releases know no levels, and need only the bucket. They write the cluster record again without the fields that they don't know.

**Fix** They make no call to storage before they have read its identity. So the worker that raises the record first gives the identity's head a floor, which needs a format that came with 0.5.0.
The old worker then waits for ever, or fails every request. Release 0.1.0 reads no identity, but already can't read any head that a later release has written.

| Option | Why not |
|---|---|
| A new version of the identity | 0.5.0 couldn't read it, and must run at level 3 |
| The same format for the record's head | The old worker would go on with its cached record. A cut-off worker of 0.4.0 would no longer hear of the level |
| List the old workers as removed | They come back under those names, and a removed worker's log is given up |

**What is left** A worker that never stopped has read the identity already. The command finds it, unless the operator gives `--assume-stopped`.

**Test** `TestARaisedClustersStorageIsUnreadableToReleasesBeforeLevels`.
