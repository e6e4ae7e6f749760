# A lost zone, on S3

**Workers keep to whatever rate the bucket gives them. A failover in one write held the waits to 5 s for about 20,000 open tenants, but it [could lose commits](bugs/one-write-failover-misses-old-bucket.md), and was taken back.** It is commit 39844b86, with its model. The rest of this entry describes that design, and only the table's second row is like today's.

## The problem

A lost zone costs a takeover for every open tenant: a third fail over, and the rest are repaired. Each was a read and two writes of its head. Amazon documents 3,500 writes and 5,500 reads a second for one prefix, and answers the rest with 503.

`paddock bench zone --s3 URL` runs against SeaweedFS, behind a relay with Amazon's delays and those limits. One machine can't hold enough tenants to reach them, so `--s3-rate` scales them down: 900 tenants at 105 writes a second stand for 30,000.

## What the protocol needs

A takeover's first write keeps the old writer from publishing, and the second says where the tenant now is. The old writer can commit alone, by a checkpoint, and can replace both standbys. So storage must stop it before the heir answers anything.

| Option | Writes for a failover | Verdict |
|---|---|---|
| Claim, and then publish | 2 | As it was |
| **Fence first, and publish only if the head and the promise are as they were read** | 1 | Chosen. It is T7, which cold tenants already had |
| The same on our own stores | | Unsafe. A conditional write that only one store takes can be found by a later claim, though the old lease went on at the other two |
| Serve under a number that storage doesn't know, and write later | None at first | Not built: see below |
| One object with many tenants' heads | A few for each worker | Not built. The heir must still read each head, to know what the old writer last published, and 133,000 reads take 24 s |
| Spread the heads over hashed prefixes | 2 | Not built. Amazon splits a prefix only after its load has lasted, so a burst gains nothing unless the operator has the bucket split beforehand. Every listing would have to merge the prefixes |
| Drop a dead standby within its lease | 1 for a repair | Not built. No request waits for a repair, and it would be a second way to change members, beside loans, delegated answers and full heads |

**Serving before any write** is the only way that meets the goal at 400,000 open tenants. The two standbys are a quorum, so they could go on by themselves if the writer never acted alone without first winning one object for its whole worker, which its heirs
would race it for. But storage would then accept a superseded writer's heads for a time, against a promise that we make. Checkpoints, sleep, changes of settings, T2(a) and T6 would each need a standby's consent, and backups, feeds and the status would have to follow a lease that no head names.

## What one write changes

The model has it in `unclaimed.go`, with three weakened forms that each break a promise. Two things needed care beyond it.

- **A replica no longer proves that its number was claimed,** even if it has records. Workers use that proof to notice storage that has gone back. A cold head still has to hold all of those records. If the head is open, and a later lease has served, its members have dropped
  their replicas, so T2 finds the loss. A worker of 0.5.0 would take such a replica for a loss, so this waits for level 4.
- **The check for old copies followed the claim.** It now follows the read. We first missed that, and found it by reading.

Only a standby's first try goes this way, and only from a writer that has failed. A pull may wait seconds for a fence, during which the writer would see no claim, and take over from itself.

## Keeping to the rate

A fixed share for each worker fails either way: a lost zone has 200 heirs, and a lost worker 8. So each worker halves the heads that it reads or writes at once whenever one is refused, and adds one for each round.

Each row is one run that stands for 30,000 open tenants, and adds to the one above. The machine was crowded.

| | Longest request, s | Refused | Writes that got 503, for each that passed |
|---|---|---|---|
| Two writes, each retried by itself | 9.2, and 16 for a transaction | 568 | 3.8 |
| A gate for writes, whose turn includes the retries | 9.2 | 14 | 1.2 |
| One write, and a turn for each attempt | 5.9 to 8.9 in three runs | 0 | 0.2 to 0.4 |
| A gate for reads too | 9.0 | 69 | 0.5 |
| Own heads wait to be shared, and second standbys wait for the first | 8.4 | 0 | 0.7 |

The last two rows shorten no wait, but reads that got 503 fell from over 3,000 a second to about 110, and no worker took itself for cut off. With the gate alone, the checks for old copies took nearly all the reads.

## Wrong guesses

- That writes were the limit. With one write, the reads were: 300 failovers sent 1,700 reads in half a second, and the retries kept the reads of Paddock's own heads out. One worker even took itself for cut off from storage.
- That a turn should last until its request succeeds. The pauses between retries then made each halving take a second.
