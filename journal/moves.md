# Moves that nobody notices

## The problem

A tenant at 500 commits a second must change writers with no commit slower than 50 ms, at 1 MB or 5 GB. A copy of the
database never catches up, and a target that starts cold is slow for seconds afterwards.

## The choice

Nothing is copied from worker to worker but the end of the log. The source checkpoints if it has over 128 KB of log. The
target fetches that checkpoint's index and the pages that the source has in memory, from storage. That repeats, at most
three times, until the log is short. Then the source holds writes, and the target runs the ordinary takeover
([takeover.md](takeover.md) says why it isn't made a standby first).

A move has no state of its own to recover. If the target hasn't taken over in 750 ms, the source lets writes go on. If the
target then takes over after all, or either of them dies, that is a failover like any other.
`TestAFaultAtAnyStepOfAMoveStrandsNothing` breaks each step in turn.

Two options were weighed and not built:

- **Don't hold writes; let the fence cut them off.** Receipts make that safe, and the claim would be outside the pause. But an
  open transaction would always be lost. Holding lets one finish, for up to a second.
- **Claim before holding.** It saves one storage call of the two in the pause. That is about a millisecond on our own stores.
  On S3 it would matter: there a move's pause is at least two calls, 60 ms.

## The pause wasn't the problem

`paddock bench moves` first gave slowest commits of 52, 77 and 99 ms. We blamed the shared disk, but with all data in
memory it was 101, 52 and 54. Timing each handover showed a pause of 4 to 7 ms in most, and 23 ms at worst.

The slow requests were those that reached the old writer just *after* the fence. It no longer had the tenant, so it read
the head, saw a claim with no head yet, and backed off, as it should before a rival. The source knows who that rival is.
It now keeps a forwarding note for 750 ms.

Afterwards, on the same shared disk, the slowest commits over 20 moves were 26, 31 and 38 ms at 1 MB, and 62, 29 and 38 ms
at 1 GB. In the seconds before any move they were 18, 28 and 24 ms, and 16, 95 and 45 ms. One early run, on an
overloaded machine, had a commit of 1.2 s. It never came back, and we didn't find its cause.

## A target with a slow disk

A move of 12 MB to such a worker took 16 s. All that time it held the lock that a sleep needs, and a fork for its receipt. Warming only fills
a cache, so it now holds a lock that only other moves wait for, and the tenant's is taken for the handover.

An operator's move also got a limit. These are single runs of `paddock verify`, on three tenants and three workers, each with seven slow disks in turn:

| At the limit | Longest move, s | Longest write, s | Requests over 10 s |
|---|---|---|---|
| No limit, and one lock | 11.6 | 1.8 | 6 |
| Hand over anyway, after 3 s | 8.8 | 5.7 | 0 |
| **Refuse, after 6 s** | under 10 | 2.5, and 1.5 in a second run | 0 |

We first chose to hand over, as a failover would. But a disk that is too slow to be warmed is also too slow to take over cold, and then the SQL pays for the operator's hurry.

A checkpoint at a writer whose own disk is slow has no such limit. Forks of the past, which need one, took 11 s there in two runs. In one dump of stacks, a fork waited
for a checkpoint that was reading the log back from that disk.

The limit first allowed a second for each 8 MiB. Under the race detector that refused the move of a large tenant to a healthy worker, after 12 s, and slow storage could do the same.
A second for each MiB didn't help: the target had the files, and was only chasing a tenant that wrote too fast. Now a target that has been warmed once takes over at the limit, and only one that never was is refused.

The limit didn't at first cut short a round's checkpoint. With the race detector on starved cores, one checkpoint of 10 MB took 5 to 10 s, and a move whose limit was 16 s began its handover after 26 s.
That wait also did harm, since no time was left to lead the target to the new head. So the limit now ends the checkpoint too, if the target follows the log.
For any other tenant the checkpoint is what shortens the takeover, so it still goes on.
