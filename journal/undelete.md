# Keeping deleted tenants

## The problem

`tenant delete` was instant and final, although a live tenant had seven days of history. The one mistake that couldn't be undone was the easiest to make.

## Where the files wait

| Option | |
|---|---|
| Copy them beneath another name | Nothing else would change. But it doubles the I/O of a large tenant, and "delete, then import again" would wait for the copy |
| Mark the head, and keep the name taken | The name must be free at once: programs create it again |
| **Leave them, and record the head elsewhere** | Chosen. A file is named after its lease, and a name's leases only rise, so each tenant of a name owns one range of them. A live tenant's sweep spares what is below its birth |

The deletion is still one publish. Its tombstone carries the manifest, and whoever next claims the name makes the record. Making the record first would leave one for a deletion that
then failed, and its expiry would erase a live tenant. For the same reason the record is made only after the tombstone is settled (S3), and erasing refuses if the name's tenant is the same one.

## Coming back

Putting the old head back would take no time, and keep the history. It works only if no namesake came between, and would need a new id over files cached under the old one. Copying the files
under their own names fails too: a store never takes a name again that it has deleted. So an undelete is a fork of the kept head. It takes time in proportion to the size, and starts with no
history and no idempotency keys. The record stays until the retention ends, so an earlier point can still be had with `--at-time`.

## What broke

A fork that is resent recognises its own result by a signature in the new tenant's settings. Tombstones used to have no settings. Now they do, so a fork that had been deleted was reported as made.
An older test caught it.
