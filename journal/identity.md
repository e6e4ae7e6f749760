# Names are not identities

Who gives storage its identity has since changed: see [founding](founding.md).

## The problem

Commit a row, kill everything, start once with the stores on empty directories, then start properly: the row was gone. The workers
had found no head for their replicas, and dropped them. The status said "All is well". Another S3 `?endpoint=` did the same, since
the marker in a worker's directory held only the bucket's name, and was written anew whenever it couldn't be read.

Keeping a replica whose head is missing isn't enough. A checkpoint *succeeds* on empty storage, where nothing has been promised, and
the members then trim their logs up to a file that the real storage never got.

## Where to check

| Option | |
|---|---|
| Compare an identity once, at the start | Misses stores that are emptied under running workers |
| Poll it | Leaves seconds in which checkpoints go to the wrong place, and logs are trimmed |
| Read it again after every call | Exact, and one piece of code for both kinds of storage. Doubles the calls |
| **Stores: send it with every call. S3: put it in each head, and read it again when something is missing** | Chosen. It costs 8 bytes at the stores. In S3 a write to an existing head is conditional on that head, so only creations and misses cost a read |

## What else turned up

- Stores merged whatever their peers had. One store on another cluster's directory, with the same name, would have mixed two clusters' heads for good.
  Messages between stores now carry the identity, and an empty store takes the first that it hears from a peer.
- A later group of stores that came up empty fetched the map from the first group, and served its slots as empty. A group gets the map before
  any slot, so one that owns slots and has no map has lost them.
- A new worker beside empty stores founded a second cluster inside the first. It now looks at what the running workers announce. That is only a hint,
  so workers of different storage also refuse each other's connections.
- A worker with a new log and an old `cluster/` kept a cached cluster record whose version hid the new storage's.

## The label

A worker can't fetch its directory's identity again, and `paddock verify` flips bits in up to three files and zeroes the end of another. So one
checksummed file would turn a flipped bit into a worker that needs an operator. There are four copies in two files. One file lies in `log/`, so that
the identity goes wherever the log goes, and a directory with no log gets a new one.

Release 0.1's directories have no label. Such a worker accepts only storage that was in use before it got an identity, and that has its enrolment.

## Left open

A copy of storage has its identity. The bucket and prefix are still compared, and [marks](bugs/old-copy-of-storage-accepted.md) catch most other old copies.

Two stores of three on empty directories copy from the third, as two replacements should, and what only they had is missing until they get their own back.
Telling the two cases apart needs an operator's word, as for workers.
