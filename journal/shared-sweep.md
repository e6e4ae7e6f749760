# A sweep of migrations that grows with the workers

## The problem

One worker listed every head, and woke 64 tenants at a time. An independent tester (a model) measured 490 a second, which is 11 hours for 20 million. Only 260 a second went back to sleep, so 73,000 were open after five minutes, and the status stopped answering.
On S3 that worker also read each head, at 224 a second. One tenant that failed made the whole pass begin again.

## The choice

- The sweeper only lists and keeps the pace. Reading a head that the listing left unread, and ordering a wake, are pieces of a chore that all workers share.
- A sweep's wake waits at the writer while more tenants are due to sleep there than it closes in two seconds. So the sweep goes as fast as the fleet closes tenants, and no faster.
- A pass tries again only the tenants that it missed, with pauses that grow to 30 s.

We first meant the order itself to put its tenant to sleep. But an order can't tell whether a feed or an export has the tenant open, and sleeps that aren't batched cost three times as much.
One chore for both the look and the wake would have been simpler. It can't keep a slow pace, since nobody knows beforehand which looks will wake a tenant.

## Figures

Each is one run, with tiny tenants in memory, two threads for each node and `--rate 10000`. All but the last row shared their cores with other work, which hurts the larger cluster most.

| | Before | Now |
|---|---|---|
| 3 workers, 3,000 tenants | | 16 s; at most 374 open |
| 3 workers, 30,000 tenants | | 180 a second; at most 770 open |
| 9 workers, 30,000 tenants | 54 s; 11,522 open, and rising until the end | 86 s; at most 1,260 open |
| Other tenants' p99 of reads, calm and during a sweep | | 2.5 and 3.5 ms |

So a small cluster's sweep ends later than before, and holds a ninth as many tenants open. A core closes 20 to 40 tenants a second. By that count, 20 million take 35 to 70 minutes on 30 workers of 8 cores, which wasn't run.

## What is left

`migrate status` still reads every head, at about 125,000 a second from Paddock's own stores. The first page answers at once for the open tenants, which is what a deployment waits for.
To count only what is pending, something must know each tenant's earlier progress when its head changes. We saw two ways, and built neither:

- Storage could index heads by their progress, and keep a count for each. That needs a new field in every head, and counts that agree across a quorum. On S3 it needs one more write for each change.
- The workers could keep a table of all tenants, fed by the list of changed heads. That is 180 MB at the target, and a full pass after each failure.

The list of changed heads that backups use isn't enough by itself. It names a tenant, but doesn't say what that had before, so no count can be corrected by it.
