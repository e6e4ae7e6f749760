# Recorded histories, with many tenants and small caches

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 14 runs of up to three minutes,
with about 190,000 acknowledged writes, as many reads, and 270 faults. Only the last two runs had the code of 7fa45d9. All ran on three cores, with disks in memory.

Three bugs came from earlier leads and from reading: [a migration](../bugs/migration-without-room-loops.md) and
[a restore](../bugs/large-restore-never-succeeds.md) that outgrow their writer's room, and [a header](../bugs/txid-names-unseen-commit.md).
At 7fa45d9 the cases of the first two no longer show them: the migration fails with `TRANSACTION_TOO_LARGE`, and the restore takes a second.

## The checker

Each write extends a chain in its tenant, and changes rows that a trigger sums. Each read returns the chain's end, and some check all rows and indexes.
The checker holds the chains to real time and to `Paddock-Txid`, through restores. It also checks that no refused write appears, that a lease has one writer,
that a repeated key gets the same place in the chain, and that migrations come once and in order. At the end it reads every tenant, open and cold.

It caught a lost write (an unrecorded restore), a doubled one (sent again with no key) and a stale read (an old answer, recorded anew).
After a restore of unknown outcome it accepts either history. It skips pairs whose chain has a link that no read saw.

## Tried, with nothing wrong

| What | How |
|---|---|
| Requests | Batches with no key, plain keys and stamps, sent to several workers at once and again later. Deferred, immediate, concurrent and keyed transactions. Cursors, read transactions, `VACUUM` and `ANALYZE`. Hang-ups, and `Paddock-Patience` from 1 ms |
| Paths | Any worker, the proxy with its shared connections, and the Go client |
| Tenants | 20 to 8,000, of up to about 20 MB. Pages of 512 bytes to 64 KiB, each vacuum mode, FTS5 and R\*Tree |
| Settings | `--memory` from 128 MiB, `--cache-disk` from 2 MiB, checkpoints from 300 ms, sleep from 1 s, retention from 10 s, and one standby |
| Calls under load | 1,400 restores, 2,000 forks (most at a txid or time), 750 exports that were imported again, 660 deletes with undeletes, 1,500 moves, 1,400 sleeps, and migrations |
| Faults | Kills and clean stops of one, two or all; pauses; whole and one-way cuts; failed fsyncs with power cuts; full and slow disks; flipped bits; emptied directories; drains; one clock wrong by up to ten days |
| S3, on a mock | Random refusals, lost and cut replies, and writes that land up to 12 s late. They were random, and not one for each step |
| One fault at a time | With 8,000 open tenants, no single request was refused, and none through a healthy worker or the proxy took over 3 s |

Forks at the txid of a read outside a transaction always matched it. A write's header was only checked as an upper bound.

## Leads

- With 8,000 open tenants, `redundant` took 30 s or more to return after one cut of a worker. The machine was short of CPU. Seen once.
- With tenants of 20 MB, slow disks and restarts, one worker's open tenants were two migrations behind for over 15 s. `add` rightly said that they waited.
  A few requests then took up to 25 s, which may have been their own reads.
- Only read: any other error of a migration that always repeats, and is no SQL error, would keep a waking tenant down in the same silent way.
- Untried: `migrate roll-back`, backups and a new group of stores under this load; keys near their expiry; and tenants of gigabytes.
