# Revocations that outlast storage

## The problem

A revocation was only in storage. So it was undone when storage [went back](bugs/old-storage-revives-ended-tokens.md), and a worker [without storage](bugs/ended-token-works-without-storage.md) couldn't learn of it.

| Option | |
|---|---|
| End every token at `accept-loss` | That command also serves the loss of workers alone, where it would lock out every application for nothing |
| Have workers take each other's records | A record may be of a lost history, and then brings back what the accepted one has ended |
| Have coordinators renew no term of a worker whose record is behind | Workers would stop if storage failed just after any change of the record |
| **Keep each ending as a fact, on every node** | Chosen |

A token's number is random and never used again, so that it has ended is true in every history. Nodes can therefore take endings from anyone, in any order, and no rule of the lease protocol changes.
An ending of the admin token or of a key names its successor, since a ring must have one. We first meant to take the higher generation. But that lets a lost history's token displace one that was made later, on the copy.

The record has the last 128 endings, so each worker gets them as it gets the revocation. The worker that revokes also tells the coordinators and the first group of stores.
It puts the last 128 in etcd too, which every node watches. A worker asks those nodes, and three other workers, at its start and every 2 s while its record may be behind. One that finds an ended token in force in storage ends it there.

A tenant's revocation is in its own head, and there may be too many to tell every worker. So only the revoking worker, the coordinators and those stores keep it. `accept-loss --all` and `--stores` gather them, and revoke again where a tenant has an earlier epoch. So epochs now rise.

## Cost

A revocation waits up to a second longer if a coordinator or a store hangs. `accept-loss` reads up to 4,096 more heads. A purged tenant's name may stay in those nodes' lists.

## What it can't do

No rule helps if every node that knew of an ending is lost or out of reach, since all that is left is then as if it had never happened. Nodes keep the last 4,096 endings of tenants' tokens, and as many others.
They have none that an earlier release made.
