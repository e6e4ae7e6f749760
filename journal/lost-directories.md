# A member is a directory

## The problem

Two ways to lose acknowledged commits needed no failed disk, only a mistake that could be undone.

1. Workers started once on storage that had no heads. Each found replicas whose head was missing, took them for the
   remains of a create that had never finished, published a tombstone, and dropped them (F2).
2. Workers started on empty directories, or a second cluster started with the same names. They answered the fences meant
   for the real members with "no replica". T2(c) had heard from everyone, so the takeover went on from the checkpoint, and
   logged an error. Its head then freed the real replicas when they came back.

The model had neither fault. It now lets another directory answer under any member's name, any number of times, while the
real one lives on. The old T2(c) then loses a commit within 10,056 states, and the new one holds in 10 million.

## What counts as lost

| Option | |
|---|---|
| Only a member whose directory's identity differs | Misses a deleted `log/`, an old copy, and every head of format 1 |
| **Also any member that has no trace of a replica that it must have had on disk** | Chosen. [Series of replica ids](alarms.md) already told that from a power cut, for the alarm. The alarm became a wait |

So the identity adds less to T2 than we expected: replica ids are random, and another directory never has one. It does
three things. A log that was copied into another directory is used, but can't vouch. A writer doesn't take a head of a
twin with its name for its own (T6). And the status can find a tenant that waits from its head alone, when no worker knows of it.

## Accepting a loss

| Option | |
|---|---|
| Remove the workers, as before | Bans the names, and on a planned host the name is the address |
| List the directories that are given up, in the cluster record | No scan. But it can't express an old copy of a directory that is still in use, nor a head of format 1 |
| Count acceptances, and write the count into each lease | No scan either. But a healthy lease that began earlier would be covered for as long as it lasts |
| **Take each tenant over once, with consent that lasts for that takeover** | Chosen. Nothing is stored, so no later loss is covered. `--all` costs one scan of the heads |

Removing a second member has always asked for consent, so a lease that has lost only removed members goes on.

## Storage that has forgotten

A replica shows that storage once promised its lease, and one that has heard of a settled head shows that too. Storage that knows
less has lost something. The worker then claims nothing, publishes nothing and drops nothing. That also catches a bucket
restored from an older copy, as long as a member looks first. On S3 an empty replica proves one lease less, since it may be left from
[a reopening](s3-writes.md) that failed.

No worker publishes a tombstone for a missing head any more, since that would free other workers' replicas too. The price is one
case that used to clean itself up: a create whose head reached one store, was opened, and then vanished. That name now waits for
`accept-loss`, or for the create to be repeated.

## Finding tenants that nobody knows of

With every member emptied, no worker has a replica, and the status said "All is well" until a request came. It now scans the heads
when two workers' starts differ from those at [the last check](bugs/redundant-after-power-loss.md) that found nothing, which storage remembers. A scan by each new
worker would need no such record, but 300 emptied workers would read 2 million heads each.

## The simulation

It restarts any workers on other directories, which join new leases and are then taken away again, and on a storage with no heads.
Afterwards an operator brings directories back, one at a time, and accepts a loss only if two disks were destroyed. With either
rule switched off, one of the first 20 seeds shows a client a wrong answer.
