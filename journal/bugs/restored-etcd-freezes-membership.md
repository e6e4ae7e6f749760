# After your own etcd is restored from a backup, running nodes see no change of membership

Status: fixed
Area: cluster
Severity: outage

Found by an independent tester (a model), with etcd 3.4.23. Nothing is lost.

**Promise** Coordinators keep nothing that must last, and nodes register again "whatever their disks hold". `redundant` returns unaided in 30 s, given enough nodes.

**Steps**

1. Run three workers and three stores with `--etcd`, and open a tenant. Copy etcd's directory.
2. Let its revision rise by 500, as another application's writes do, and change a setting of Paddock's.
3. Stop etcd, put the copy back, and start it. The nodes keep running.
4. Start a fourth worker, and kill one of the tenant's standbys.

35 s later the fourth worker isn't in `GET /v1/nodes`, the standby hasn't been replaced, and the status says "Not redundant", with no word of etcd. Two runs of two.
By the code it lasts until etcd's revision has caught up, or each node is restarted or loses its session.

**Control** With etcd restarted on its own directory, the fourth worker becomes the standby.

**Cause** `session.resume` (internal/cluster/session.go) looks for a revision that has gone back only when it is granted a new lease. The copy still has the nodes' leases, so the renewal succeeds, and `follow` watches from a revision in the future.
etcd accepts that, and sends nothing. By the code, `followedAt` then also vouches that the cluster record has no news.

**Fix** Each renewal's answer is checked as a grant's was: a lower revision, or another cluster id, makes the node announce itself and read everything again.
A restored etcd may have caught up with the revision before a node reaches it, so with `--etcd` each new connection does the same. Paddock's own coordinators keep no data, and can't be restored.

**Cost** With your own etcd, a node that changes servers reads the whole membership.

**Test** `TestNodesFollowAnEtcdThatIsRestored` in `coordinator`. The tester's script gives a right result with etcd 3.4.23.
