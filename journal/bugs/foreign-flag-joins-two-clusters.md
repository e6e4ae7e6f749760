# Another cluster's address in a flag joins two clusters, if they share a secret

Status: open

An independent tester (a model) found it beside [the same with a directory](foreign-directory-joins-two-clusters.md), which is fixed. A developer (a model) found the forms with an empty directory and with a store.

It needs two clusters, A and B, that have one secret and the same node names, and can reach each other. One node of A has B's addresses in one flag.

| The node | What happened |
|---|---|
| A worker on an empty directory, with B's `--coordinators` | It replaced its namesake in B, and served B's tenants at A's URL to the admin token, which is the same in both |
| A worker on its own directory, with B's `--coordinators` or `--stores` | Its namesake in B exited. It served nothing of B's |
| A store with B's `--coordinators` | Six healthy nodes of both clusters exited |

By reading, a foreign directory still does it if its view was last saved by 0.2.0, or if both clusters spell a coordinator's or etcd's address alike.

**Cause** The secret is all that says which cluster a new node or a coordinator belongs to. A node takes the coordinators' addresses of the stores over its flags', since stores may move.
So the first row looks just like a replacement of B's worker whose `--stores` is out of date. A node that meets two processes of one name tells the earlier to exit, whichever cluster that is in.

| Option | Against |
|---|---|
| Compare the stores in the flags with those that the coordinators name | The handshake that asks them already replaces the namesake |
| The storage's identity in every handshake | Coordinators and empty directories have none, and 0.2.0's nodes would refuse the stores during an upgrade |
| A name for the cluster, in a flag and in the certificates | It is a whole fix, but only for operators who set it. `--peer-ca` with an authority for each cluster does as much |

None was built. The expected failure [`foreign_flag_joins_two_clusters.py`](../../openbugs/cases/foreign_flag_joins_two_clusters.py) shows the first and last rows.
