# After the loss of two stores is accepted, tenants whose files are missing never open, and the status says that all is well

Status: open

Found by an independent tester (a model), from an earlier tester's lead.

**Promise** After `accept-loss --stores`, "any of its tenants may be at an earlier state, or gone" ([storage](../../docs/storage.md#two-lost-directories)).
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
