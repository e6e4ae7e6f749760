# Dealing out the buddies

**The busiest survivor of a lost zone now inherits about 1.2 shares of its tenants, where it was 1.8. Most of what is left is chance.**

## The problem

A tenant fails over to its first standby, which is one of its writer's eight buddies. Each worker drew its buddies by a hash, with no regard to who else had drawn them.
[On 30 real workers](bugs/silent-zone-overloads-survivors.md), one survivor took over twice the mean, and over half of the long waits ended there.
One lost worker was never the problem: each of its buddies gets an eighth.

## The options

| Option | Verdict |
|---|---|
| Heartbeats count first standbys by zone, and writers order each tenant's two by that | Not built. It changes a message, so it would do nothing until an upgrade is finished. It also evens out a zone by making each worker's own failover uneven |
| Buddies by rank on a ring | [Rejected before](balancer.md): one worker that joins changes a buddy of half of all writers, at any size |
| More buddies | Not built. Sixteen [share fewer packets](standbys.md), and would still be uneven in a large fleet |
| **Between each two zones, go through all pairs of workers by their hashes, and make those buddies whose ends both have room** | Chosen |

Every worker works out the same deal from the list of the fleet, so no message changes. A writer alone chooses its standbys, and no standby checks that it is a buddy. So a worker of an earlier build, or with another list, costs only evenness.
Workers that are down or draining stay in the deal, or each restart of a roll would change other workers' buddies.

The last writer with room often finds that the last buddy with room is already its own. That would give some other buddy a fifth writer, and so 1.25 shares. One other pair is parted for them instead.
Between zones of one size, each worker then has exactly four buddies in each other zone, and all are mutual.

## Measured

We placed 300 tenants a worker on 20 fleets of each kind, by the real code, and counted the first standbys of one zone's tenants. Each cell is the busiest survivor's share in the median fleet, and in the worst. Each row adds to the one before.

| | 30 workers | 32, so that one zone is smaller | 90 | 90, in five racks a zone |
|---|---|---|---|---|
| Before | 1.84, 2.24 | 2.00, 2.89 | 2.10, 2.73 | 2.07, 2.25 |
| The deal | 1.19, 1.29 | 1.36, 1.56 | 1.22, 1.46 | 1.77, 2.18 |
| A worker's buddies alternate strictly between the zones | 1.17, 1.26 | 1.41, 1.61 | 1.18, 1.24 | 1.74, 2.29 |
| **Racks don't undo the deal, and a full standby gives way within its zone** | 1.17, 1.28 | 1.33, 1.39 | 1.18, 1.24 | 1.17, 1.27 |

We had thought that the deal would be all. Three other things worked against it:

- A second standby is the next buddy in another zone than the first. In an order such as B, C, C, B, one buddy is second twice as often as it should be, and another never.
- Buddies were spread over as many racks as could be, which replaced many that had been dealt. The dealt ones now stand unless one rack has them all.
- The workers of a smaller zone must stand by for more. Writers took that for a surplus, and made the other zone's buddy the first standby, though the tenant then needed one in the smaller zone anyway.

## What it costs

A worker that joins replaces a median of 19 of the 240 buddies of 30 workers, and 26 of the 720 of 90. That was 6 or 7. The standbys concerned are swapped at leisure, two a second on each worker.
In a fleet of 1,000, choosing the buddies takes about twice as long as before, or 4 ms of CPU, at each change in the fleet.

A failover or a move keeps a tenant's old members until they are swapped. So for some minutes after many moves, a zone's tenants fall less evenly. The deal also counts tenants, and not their load.
