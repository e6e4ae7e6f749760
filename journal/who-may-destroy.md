# Who may destroy, and what goes back

## The problem

Ten functions decided what could be given up, each by its own reading of the cluster record and the head. Seven callers took an unreadable head for one with no tags. All took a record that had gone back for the truth,
and the backup took whatever the cluster lacked for purged. Independent testers (models) showed twelve ways in which that lost or mistook a kept tag or a hold.

## The choice

**In the cluster, one permit.** `tags.Authority` notes a time that has passed, reads the record, makes sure that it is unconfirmed if it may have gone back, and returns a `Permit`. The janitor, the sealer and purges take their decisions from it.
Damage and an unconfirmed record are fields of `Keeping`, beside the hold, and `Keeping.Frozen` is the one question. So a caller that drops an error keeps everything. An open tenant's checkpoint goes by the same check and the same `Keeping`, as a duration, since package `pages` knows no tags.

**One function for what must not go back.** `Record.Uphold` gives a record the orders of a later one. Workers call it with what their disks remember, and a restore with the place's latest record.

**In the backup, absence proves nothing after a loss.** The last copy of a tag or of a key goes only if the cluster's `Fate` for that name allows it: storage still has a trace of that tenant and the name has had no loss, or there is a *waiver*.
A trace is the tenant's head or its record, even an ended one, but not the tombstone of a tenant that was kept. Every purge, shred and deletion of a tag leaves a waiver, in a head of that name's own. That of a tag's deletion goes by the tag's id. A state of the place is judged by the groups' tags and the era that it knew, and not by those of today's record.

**What lives in a tenant's head is noted in the record.** Shreds, own master keys and own tags' later ends would go back unnoticed. So the record has the last 256 of each, which workers remember as they do holds. Past that, the status says that there were more.

## Options that lost

| Option | Why not |
|---|---|
| Only stop expiry until the operator confirms | A purge could still erase a tenant whose hold was lost. And migrations make the confirmation urgent, so it would be given in a hurry |
| Refuse purges only if no worker remembers the holds | It was the first design, since the guides purged damaged tenants and repeated shreds before the confirmation. But [a worker's memory can go back too](bugs/machines-snapshot-lets-purge-take-held-tenant.md), so all of those now wait for it |
| A second confirmation, for keeping alone | It was the first design. Once workers remember the orders, it adds a command and a state for little. The price is that `migrate confirm` now speaks for more than its name says |
| Spread holds between nodes, as revocations are | A hold can be lifted, so that needs a tombstone for each, which 0.6.0 wouldn't write. A worker instead forgets an order once it knows that the record dropped it without going back |
| Put a lost group's tag back | Its tenants may have lost the commits that it stood for. It is only named |
| Waivers in the record, only for names that have had a loss | It was the first design. 250 shreds between two runs pushed the first one's waiver out, and a shred just before a loss had none. Either then never reached the backup |
| Let each run decide, by whether the era has changed since the last | A shred and a loss between the same two runs still need a waiver, and a follower can see a tenant go back before the era changes |
| Keep every ended tag in the record while any hold lasts | It would replace the survey of held tenants, but a daily tag for 100 groups under a hold of five years takes 24 MB. So only a name that can't be read is spared those |
| Restore the deleted tenants after the live ones | A creation could take the name first, with leases that their files have. So their records come before the name's first head |
| A snapshot whenever the deleted tenants change | Each merges all of a follower's layers. A tip carries their index instead |

## Wrong guesses

Asking the cluster about each deleted tenant that left the listing took 7 heads where a test allows 3. The backup now asks only if the copy has something that must be kept.
The first test of damage showed none, since the janitor made the record anew from the tombstone.
The unconfirmed record was at first a problem in the status. A roll waits for every problem to clear, so a cluster that was restored years ago would have stalled. It is now a hint.
`TestRandomHistoriesThatGoBack` at first passed on 0.6.0, since it seldom drew a tag and a backup between a copy and its return. With those at fixed steps it fails there for each of three seeds.
It then still missed that a prune took a group's tag with no end, since all its tags had ten years. It now draws those too, kills runs and prunes, and destroys each master key that the status calls free. It doesn't yet damage records or restore earlier snapshots.

## What remains

- Workers that have all lost their disks can't tell storage from an old copy, so that too stops expiry until the operator confirms.
- An open tenant in an old copy might seal a tag that was pending then with earlier content. Four tries on the real program didn't show it: the tenant still had its log, or waited for `accept-loss`, which marked the tag as lost.
- If every worker has lost its disk and storage is an old copy too, nobody remembers a hold. Nothing is destroyed until the operator confirms, but the operator must know which to repeat.
- One last copy of a tag keeps its whole snapshot, or all the copies that were set aside with it, even those of purged tenants. The prune names it.
