# Another cluster's address in a flag joins two clusters, if they share a secret

Status: fixed
Area: cluster
Severity: loss

An independent tester (a model) found it beside [the same with a directory](foreign-directory-joins-two-clusters.md), which is fixed. A developer (a model) found the forms with an empty directory and with a store.

It needs two clusters, A and B, that have one secret and the same node names, and can reach each other. One node of A has B's addresses in one flag.

| The node | What happened |
|---|---|
| A worker on an empty directory, with B's `--coordinators` | It replaced its namesake in B, and served B's tenants at A's URL to the admin token, which is the same in both. It now serves nothing if it reaches A's stores |
| A worker on its own directory, with B's `--coordinators` or `--stores` | Its namesake in B exited. It served nothing of B's |
| A store with B's `--coordinators` | Six healthy nodes of both clusters exited |

By reading, a foreign directory still does it if its view was last saved by 0.2.0, or if both clusters spell a coordinator's or etcd's address alike.

**Cause** The secret is all that says which cluster a new node or a coordinator belongs to. A node takes the coordinators' addresses of the stores over its flags', since stores may move.
So the first row looks just like a replacement of B's worker whose `--stores` is out of date. A node that meets two processes of one name tells the earlier to exit, whichever cluster that is in.

**Fix** Each cluster has [an id from `paddock init`](../founding.md), which is in its derived certificates and in every greeting. A node refuses a stranger before it could take that for a namesake's replacement.
`TestAnotherClustersAddressesInFlagsJoinNoClustersAndEndNoNodes` in `e2e` tries workers and stores, on their own directories and on empty ones, with derived certificates and with one authority for both clusters.
It counts exits in both. The check below, its tests and the expected failure are deleted.

## What was built before that

A developer (a model) added a check before a new directory takes its storage's identity. Where a store's address in `--stores` differs from the one that the coordinators give, the worker reads the greeting at both.
It sends none of its own, so no process takes it for a replacement. If most of the group has two different processes under one name, the flags name two clusters: the worker says so, stays unbound, and takes no clients until it is restarted.

`TestANewWorkerWhoseFlagsNameTwoClustersServesNeither` fails without it, for either flag. `TestANewWorkerJoinsThoughItsStoresFlagDiffersFromTheCoordinators` covers addresses that are out of date, or only spelled otherwise.
It reads the flag's address twice: a tester (a model) showed that stores which restarted between two looks got an honest worker refused (`TestAStoreThatRestartsIsNotTakenForTwo`).
One replaced store that still runs is no majority, and with no coordinator there is nothing to compare.

**Cost** A new directory's first start takes 2 s longer if an address in `--stores` is silent. A new worker with its own coordinators and another running cluster's `--stores` used to join its own, and is now refused: it can't know which flag is meant.

## What that left

**The write, if A's stores don't answer within those 2 s.** Take a true replacement of B's worker, after B's stores have moved from the addresses in its `--stores`, which [the manual allows](../../docs/operating/deploy.md).
It has the same flags, secret and empty directory as the stray worker. It hears the same from B, and nothing from those addresses. So any rule that refuses the one refuses the other.
The same holds if both flags are B's. Only a further input, such as a name for the cluster, could tell them apart.

**The exits.** These may be curable, and no fix was built.

| Option | Against |
|---|---|
| Make the check above before joining, and in stores too | The handshake that asks the coordinators already replaces the namesake. It would take a way to ask without being admitted, which 0.2.0's coordinators lack |
| The storage's identity in every handshake | Coordinators and empty directories have none, and 0.2.0's nodes would refuse the stores during an upgrade |
| A name for the cluster, in a flag and in the certificates | It is a whole fix, but only for operators who set it. `--peer-ca` with an authority for each cluster does as much |

The expected failure `foreign_flag_joins_two_clusters.py` showed the first row, with A's stores paused while the worker starts, and the last.

## A verdict on the changed case

An independent tester (a model) judged that pausing A's stores is fair, and hides nothing. Without the pause the write no longer lands, and the case is wrong by its exits alone.
With it, both show, in 2 runs of 2, and the control passes. The end-to-end test now guards the unpaused steps.

It is looser than it should be in two ways, both older than the change. One verdict covers the write and the exits, so curing either alone would go unnoticed.
And it counts exits only in A, so B's namesakes may exit unseen.
