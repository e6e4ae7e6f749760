# Recorded histories, with real power cuts

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 14 runs of one to five minutes, on four cores:
163,000 acknowledged writes, 185,000 reads, 28,000 repeated keys, 21,000 exported files and 1,185 faults. Ten runs had the code of 787b6407, and four that of 4d497aa6.

Each worker and store had an ext4 disk of its own, which a power cut shut down without a flush. Each write extends a chain, and exports by txid give the chain to which every answer is held.
The checker caught a lost write (an unrecorded restore), a doubled one (resent with no key) and a stale read (from an old snapshot).

## Two bugs

- After 3 s of TCP resets on one worker's links, tenants get 503 for up to 29 s more. A dial whose other end has died waits out the handshake's 30 s.
- An idle tenant whose head names a lease that no worker holds fails backups, while the status says that all is well. A tenant with no standby, whose worker returns empty, is one.

## Tried, with nothing wrong

| What | How |
|---|---|
| Requests | Batches, scripts and cursors with no key, plain keys and stamps. Deferred, immediate, concurrent and keyed transactions, and savepoints. Hang-ups, short patience, and the proxy |
| Calls under load | 3,700 moves, 2,500 sleeps, 1,300 restores, 1,000 forks, 80 deletions with undeletes, 280 revocations, 180 migrations, 160 backups and 1,500 listings |
| Faults | Kills, clean stops, pauses, whole and one-way cuts, 119 torn logs, 60 failed fsyncs, failed reads and writes, full and hung disks, 960 damaged spots, and old and emptied directories |
| Changes | 21 groups of stores added while stores failed, and 5 workers replaced and removed |
| Settings | 3 to 5 workers, one standby, memory from 128 MiB, a retention of 15 s, and S3 on SeaweedFS |

With that retention, four tenants went unjudged, since a point that the check needs couldn't be read.

## Leads

- Under several faults, and short of CPU, one request through the proxy had no answer in 13 s, and one through a worker took 10.35 s.
- A damaged store logs "no store of the group has a sound copy" just after a group was added. The files are probably of slots that had moved. No tenant lacked any.
- The first sight of the second bug had no emptied worker just before it. Power cuts during takeovers, or an old disk, may lead there too.
- Untried: wrong clocks, the expiry of keys, `migrate roll-back`, the Go client, and tenants of over about 10 MB.
