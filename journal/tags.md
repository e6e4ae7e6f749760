# Tags, reads of the past, and legal holds

## The problem

A bookkeeper keeps closed periods for ten years. An independent tester (a model) tried the only way that there was, a fork. The next migration turned the December copy's 999 into 99900, and a query across tenants counted it twice. A retention of ten years would keep about 11 PB.

## Where a group's tag lives

| Option | Why not, or why |
|---|---|
| Visit every tenant | Two million heads for each call, and an expiry could pass the moment meanwhile |
| A time in the cluster record, for good | Constant time, but a time means nothing once the history around it has expired |
| **A time in the record, which each tenant later seals** | Chosen. Until then no history of that tenant expires |

Expiry already noted a time that had passed, and then read the record, so that a raised retention couldn't be missed. A tag needs nothing more. If that read lacks the tag, the time was before the tag was stored, so history stays from one retention before then. `create` checks after storing that its moment is within that. A raised retention brings nothing back, so the record notes from when history is whole.

A manifest has a stamp of the record's tags that it has dealt with. So the question whether anything is pending costs no read. A counter would have been shorter, but a record that goes back would use its numbers again.

A tag leaves a tenant only when the record lists its id as ended. Absence proves nothing, for the same reason.

## What a sealed tag keeps

| Option | Cost | Outcome |
|---|---|---|
| Spare the files of the checkpoint before it, and that span of the log | A small tenant is packed into a new file whenever it sleeps, so each tag would keep a whole copy. The files also hold the commits and the replaced rows around the tag, which should expire | Rejected on paper |
| **An image of its own, built on the nearest tag's** | What changed, and one copy at most. Sealing reads the tenant twice | Chosen |

The first tag is built on the tenant's checkpoint, and shares those of its files that hold next to nothing else. Later tags move pages only out of files that are mostly garbage.

The image has the bytes of the export, and not of the database. An export zeroes the remains of deleted rows and repairs the list of migrations, and both depend on the release. A digest of that could stop matching within ten years. Now it is the digest of a file that never changes, which `sha256sum` checks too.

The first plan turned compaction off for tagged tenants, since it deleted whatever the latest checkpoint didn't need. With one function that says what is needed (`Blocks.Needed`), compaction can stay, and receipts still expire.

These figures are from `paddock dev` on a crowded machine, with random blobs as rows, so trust only their ratios.

| What | Result |
|---|---|
| A random row of a 1 GB tenant, first after a restart of the cluster (median of five) | 24 ms cold (16 to 27), 21 ms at its tag (17 to 70) |
| Sealing that tag | 11 s. After 100 rows had changed, it took 51 kB beyond the content |
| 120 tags, while a tenant grew by 12.3 MB to 22.6 MB | 12.7 MB beyond the content's 24.4 MB |
| Tagging a group | 2.01 s with 3 tenants and with 3,000, nearly all of it a fixed wait |

## Names

The plan was `TENANT@TXID`. But `acme@7` has meant lease 7 since before 0.5.0, and that release's proxy and Go client send it with every request of the admin token. As a txid, all of those would silently read the past. So a URL has `acme@txid-7`, and only commands take bare digits. A lease that the tenant never had is refused with the right spelling, and so is any from a token that may read the past.

A read-only name goes through the router like a cold tenant, to its home. That gave it failover, relays and cursors, and keeps a transaction on one worker.

## Time

A moment must never gain a commit after it has been read. Two things could cause that: a writer whose clock is a little behind, and a commit that has its date but isn't in the log yet. So a time is read only once it is a second in the past, and the writer first waits for the commit that is under way. A group's tag of "now" lies a second ahead, so that it has every acknowledged commit.

If a commit's date is in doubt, the tag stays pending and holds the history, until an operator names the txid.

## Deleted tenants

A deleted tenant's record used to be dated whenever the janitor came, to the second. A tenant that was deleted just before a tag would have been kept in it for ten years. The deletion now dates the record before it returns.

Its files lie beneath a name that another tenant may have, so the claim of its record fences no file. A paused janitor could delete a table that its successor had stored. It therefore lists the files, then checks that it still has the record, and only then deletes.

## Holds and pruning

To refuse every prune while any hold exists would let a large fleet's backup grow for ever. From a hold on, the cluster itself keeps everything, and so does each later snapshot. So only the earlier snapshots are spared.

## Left undone

A restored cluster doesn't get deleted tenants' tags. It serves names before it has copied them, so a new tenant could take a name, with leases that the deleted one's files have too.
