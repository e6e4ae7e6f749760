# After the loss of two stores is accepted, tenants whose files are missing never open, and the status says that all is well

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), from an earlier tester's lead.

**Promise** After `accept-loss --stores`, "any of its tenants may be at an earlier state, or gone" ([storage](../../docs/operating/recovery.md#two-lost-stores)).
If no store has a sound copy of a file, "the status names one such file", and the remedy is to "purge those tenants and restore them from a backup".

**Steps**

1. Make 24 tenants, and back them up. Kill `store-2`. Insert 15 MB into each, and put it to sleep. Replace the workers in turn, so that no cache has the pages.
2. Start `store-2`. Once `paddock_store_fetched_bytes_total` is above 0 there, kill the other two, and start them empty.
3. After 15 s, `paddock accept-loss --stores`, and `accept-loss --all`.

All 24 tenants get 503, "no such file in storage". The status says "All is well", before and after those requests. `accept-loss t0` finds nothing waiting.
`tenant restore --at-txid` and `tenant delete --purge` get 503, and `backup restore PLACE t0` gets 409, so [the names can't be used again](damaged-tenant-cannot-be-purged.md). Two runs of two.
With the workers' caches left in place the tenants answer, so the loss would show only later.

**Control** If `store-2` catches up first, all are served whole.

**Cause** A store that returns merges its peers' heads first, and copies their files afterwards, which takes minutes or hours at size. A file counts as lost only if some store's index lists it, and nothing compares heads with files.

**The status is fixed.** The roster remembers each accepted loss. Once the stores are in step after one, the status reads a byte of each file that any head's last checkpoint needs, from storage and not from a cache.
It isn't `redundant` until that is done, nor while a tenant that it found still lacks a file, and it names some. That costs a few calls for each tenant, once, and doesn't cover history.
`TestAfterAnAcceptedLossTheStatusNamesTheTenantsThatLackFiles` in `e2e` shows it. In the tester's run it names the tenants.

**The rest.** [A purge needs no file](damaged-tenant-cannot-be-purged.md), so the names can be used again. The tester's script fails whenever a tenant does, though the promise lets them be gone.
Made to follow the status instead, it purges and restores all 24, finds the backup's rows, and all is well.

**Consent that came early did harm of its own.** Within about 9 s of the loss, running workers published heads that named lost files, over sound older ones. There were two causes.
In the first group, storage had to show the newest mark only *after* a publish. It now must before one too, and before a deletion of files. And a store that waited kept calls for 12 s, and made them once it had consent,
long after their callers had gone. Such calls now wait outside the core, and leave with their caller.

With consent 2 and 4 s after the restart, the tester's other script lost 3 and 2 tenants of 30 before, and none after. It costs one more read, which concurrent calls share, before each publish: a failover on S3 takes a round trip more.
A publish that is under way at the very loss may still land, if consent comes within its 3 s. The status then names the tenant.
`TestACopyThatNobodyHasNoticedIsLeftAsItIs` and `TestACallThatWasGivenUpIsNotMadeWhenTheLossIsAccepted` show it.
