# Founding

## The problem

A cluster had no identity until its first worker invented one. So a worker on an empty directory had to guess whether empty storage was a new
cluster's or an old one's without its mounts, and whether the storage and coordinators in its flags belonged together. Three bugs stayed open, and each
file concluded that the nodes had the same inputs in the right case and the wrong one: [a second cluster](bugs/new-worker-founds-second-cluster.md),
[a foreign flag](bugs/foreign-flag-joins-two-clusters.md) and [a revived token](bugs/empty-storage-revives-admin-token.md).

The guesses had grown meanwhile: asking the coordinators whom they list, a wait of 10 s if they had been down, three looks at two addresses of each store, members that were set aside and recalled,
and a greeting in which cluster 0 talked to all.

## The design

The missing input is the operator's word, given once. `paddock init` draws an id, and writes it beside the secret and into storage. Every node needs it to start.
It goes into the derivation of certificates and tokens, the greeting (for `--peer-ca`), etcd's prefix, and each directory. All the guesses above are deleted.

### Once

| Option | |
|---|---|
| `init` takes an id, and writes it to empty storage | Run again on stores that lack their mounts, it founds the same cluster twice, and revives its first token |
| The id's file says "not founded yet" | Stores need the id before `init` can reach them, so every host gets a copy that says so for ever |
| A second file, the permit, which stays where the id was drawn and is deleted afterwards | A crash between the write to storage and the deletion leaves a permit for a cluster that runs |
| **The permit, and a reservation** | Chosen. `init` marks the storage with a random number, saves that in the permit, and only then writes the id. From then on the permit fits only that storage |

`TestAnInterruptedFoundingEndsOnExactlyOneStorage` cuts the founding off at every call, with and without the call's effect, and then tries a second storage.

### Who calls it

`paddock dev` does. `fleet plan` draws the id, but `fleet run` can't found it: the hosts would need the permit, the units can't write to `/etc/paddock`
to use it up, and a note in the data directory is missing exactly when the mounts are. So a fleet has one more command, `paddock init --plan`.

Founding through a worker's HTTP port would have needed no certificate and no route to the stores. But a worker doesn't listen until it has storage, and a node would have been founding again.

### Where the id lives

A second line in the secret's file would be one file to copy. But people copy a secret to a new cluster, as a restore with `--keep-tokens` needs, and that cluster must get a new id.
A required flag would have broken the command lines in `cluster.json`, which must work with any release's program.

### Earlier clusters

Their id is their storage's, and their keys stay the secret alone. The id's text tells which kind it is, so a backup's existing `storage` field tells too, and no backup format changed.
They also keep their derived authority. That lets an upgraded worker read an old node's greeting, see that it is of another edition, and wait.

| Option for the upgrade | |
|---|---|
| Nodes with no id run as before | Keeps every guess, for ever |
| Nodes with no id all use one fixed id | Drops the check between workers of different storage, for exactly the clusters that have data |
| Nodes refuse to start until `init` has adopted the cluster | One more step in the middle of a full stop, and an old command line no longer starts |
| **A node with no id takes its directory's** | Chosen. A worker has it in its label, and any node in its cached view. Only an empty directory needs the file |

A directory that last ran with other coordinators is refused for that, since it may be another cluster's. Release 0.1 stored no id, so there it is derived from the secret, and all hosts agree without a word.
A worker that has a log of 0.1 and is enrolled in that storage writes it there. That is a migration of storage in use; empty storage gets nothing.

### Tokens after a restore

The restored cluster has a new id, so the backup's keys would no longer derive. The ring therefore lists their origins: up to which number the keys were which cluster's.
A restore of a restore adds to the list. The cache of checked tokens holds the origin too, or a token of the new cluster's own key 0 would go on passing for one of the backup's key 0.

## Editions

The greeting has the edition in a field of its own, and every role compares it. Coordinators therefore never list a worker of another edition, so an upgraded worker calls those that its cache names,
or with no cache the coordinators. It no longer waits 10 s for stopped workers to be listed as down. One that is paused or cut off while the upgraded worker starts is not noticed; leases keep the two apart, as in any partition.

## Left open

A copy of the directory that is made between `fleet plan` and `init` has a permit too. It is used up when `init` meets the founded cluster from there, but before that it could found the id on empty storage.
Nothing that is stored in a directory can tell it from its copy. Two clusters of release 0.1 that share a secret get the same id, unless the operator chooses one.

## What an independent tester (a model) tried

It found [three ways for `init` to mislead](bugs/init-misleads-after-a-slip.md), [an id that passed without its prefix](bugs/id-passes-without-its-prefix.md) and [a `paddock dev` that never started](bugs/dev-takes-id-from-coordinator.md). These held:

- A killed cluster of 0.3.0 came up from the same command lines and by `paddock dev`, with its tokens, and then on an emptied directory of each role. So did one of 0.1 from its command lines.
- With `PADDOCK_SECRET`, or a folder that the nodes can't write, the upgrade works, and only an emptied node needs to be given the id.
- `init --adopt` on a bucket of 0.1, and a restore of a restore, which kept the tokens of both earlier clusters. Three racing runs of `init` printed one token.
- On a bucket, a worker of 0.3.0 was paused through the upgrade and then woke. No tenant had two writers, and no commit was lost. It refused a tenant that an upgraded worker had written, whose settings have a later version, and couldn't take over an open one.
  It did serve the others. A later format for the bucket's heads would stop that, but one worker that was upgraded by mistake could then shut out the whole old cluster.

The tests that were deleted with the guesses tested only those. The rewritten ones are as strict, except that nothing is left of `Outvoted`, which the last case above covers by hand.
`TestAStoreThatMissedAClaimDoesNotUndoIt` still waits until the store that missed the claim is asked first, so it has lost nothing.
