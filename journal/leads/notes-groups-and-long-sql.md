# Notes of logs, later groups, long SQL and full links

An independent tester (a model) ran these on real processes. It found [that real disks count as copies](../bugs/returned-disks-count-as-copies.md), and [late refusals on full links](../bugs/full-links-delay-refusals.md).

## What held

| What | How much |
|---|---|
| Recorded histories under kills, pauses, cuts, damage and an old copy, with moves, the proxy, long SQL, migrations and a group being added | 6 runs, 31,000 acknowledged writes and 16,000 reads. None lost, doubled or stale. Five runs timed their short requests, and only the one on full links had any over 10 s |
| Power cuts of up to three workers, by shutting ext4 down without a flush | 59 in one of those runs. No log was taken for a copy |
| Two workers on old copies: after a start of all nodes, with silent peers, and through three more restarts | The tenant waited each time |
| Two groups upgraded from 0.2.0; a third added under 14 kills; each later store emptied in turn; a start of all nodes; an old copy of the second group, and its real directories back | One run. No false alarm, and no wrong answer |
| SQL that had run for 11 s when its writer was killed, paused, cut off, stopped or moved, through a worker and the proxy | No error in the next 6 s. With a standby gone too, 504 came 8.5 s later |
| Reports of running time, for VACUUM, an index, a sort, a check and many short statements | About two a second |
| A healthy tenant beside 100 requests a second that wait for storage or for a write turn | Its slowest commit took 0.3 s |

## Leads

- A request that has waited over 9 s for memory gets 504 at once when its writer dies, through the proxy too (4 of 4). It had not begun, and one fault is said to give no error.
- By the code, waits for a core or for memory after SQL has begun are reported as running time, and given back.
- A repeated key gets the txid of its first answer, so a client sees `Paddock-Txid` go down. That is meant, and the checker was changed to allow it. It then skipped that check for keyed and concurrent transactions.
- By the code, a worker without storage asks only those that its last view has as up whether it was given up. One that has returned or joined since isn't asked. Being told by another worker was read, and not run.
- A later group that restarts whole while the first is down waits, as [storage.md](../../docs/operating/storage.md) says. The table of where availability ends doesn't say so.
- Not run: a worker's slow uploads, and opens on distant stores.
