# A backup keeps what it had

A continuous backup mirrored the disasters that it is there to undo, and its commands had several ideas of a sound copy.
The rule is now that a copy is replaced only by a verified copy which continues it. Anything else keeps the old one until a prune.

## Where a dropped copy goes

| Option | Why not, or why |
|---|---|
| A whole snapshot before each drop | Only the last snapshot of a day is kept, so a loss at 23:50 would be pruned at midnight. Keeping them all makes each prune read every tenant once for each |
| Refusing `accept-loss` until the backup is saved | It does nothing for a purge or an old copy of storage, and makes recovery depend on the backup |
| Deleted tenants stay in the layers, with a flag | Release 0.4.0 couldn't read those layers, or would revive the tenants |
| **A small snapshot of only the dropped copies** | It costs what was dropped, and `export`, `restore` and `check` read it unchanged. Release 0.4.0 never restores from it |

One round, or one page of a run, makes at most one such *aside*, in two writes. A cluster that deletes a tenant in every round makes 43,200 a day, and `list`, a prune and a refusal read them all, 32 at a time. That wasn't measured.
Asides first had a folder of their own, and [a prune by release 0.4.0 emptied them](bugs/old-prune-guts-asides-and-blocks-pruning.md). They are now stored as holds.

The follower decides when it stores a batch, and not when a fetch ends. A fetch may last through the loss itself, and only the batch knows what the place really has.
The log's chained hash settles nearly every case with no read. The rest cost a look at the old copy, and a search of the new one's history.

## Verifying

Reading each file twice would miss damage that lasts. A page and its patches share one checksum, so a file can't be checked by itself either. The audit therefore walks the index, and skips whatever lies wholly in files that have passed.
It reads files of over 1 MiB back from the place, along with the earlier versions of patched pages. On a local directory of 560 MB, `check` went from 0.6 or 0.7 s to 0.8 or 1.1 s. A distant bucket wasn't measured.

The mark `verified` is on snapshots and tips, which are JSON, and not on entries, which are binary in a layer. So no format changed. Release 0.4.0 drops the mark when it writes, which rightly makes the next run check everything again.

## Which places count

A backup that dies must leave a warning, and the cluster can't tell that from a move. At first a new place took over from all others, which [hid one that was already silent](bugs/new-place-hides-silent-backup.md).
Now it takes over only from one in the same location, as when a place is emptied, or draws a new id after a loss. The price is that a move needs a last run to the old place.
