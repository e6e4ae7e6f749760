# An idle tenant whose lease nobody holds fails every backup

Status: fixed
Area: backups
Severity: outage

Found by an independent tester (a model), first amid power cuts and old disks, and then with the steps below.

**Steps** Open a tenant while its worker is the only one up, so that it has no standby. Bring that worker back on an empty directory.
The status said that all was well, but each `backup run` waited 45 s for the tenant and exited 1: "made no checkpoint: worker-2 doesn't write this tenant".
That lasted until a request woke it. The cluster lost nothing, but the backups kept an old copy of the tenant, or none.

**Cause** The head names members, but none has a replica, so nobody starts a takeover (L4). A backup only asked the head's writer for a checkpoint, which opens nothing.

**The fix** When that fails, the backup reads the head again and, unless it is cold by then, sends a read-only request through the router, as making a token does. That starts an ordinary takeover.
`TestABackupTakesATenantWhoseLeaseNobodyHolds` fails without it. The tester's script then passed. The only other call that asks the head's writer directly is `tenant show`, which falls back on the head, and says that it is stale.

**Cost** A backup opens such a tenant, which sleeps again when idle. How the first two tenants lost their replicas wasn't established.
