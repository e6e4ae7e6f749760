# Late fixes of cursors, restores, listings, logs and clients

An independent tester (a model) read these fixes, and tried them on real processes. Four bugs had come with them, and are fixed: cursors that [waited for each other](../bugs/cursors-wait-for-each-other.md)
or [stalled neighbours](../bugs/slow-cursors-stall-neighbours.md), [limits without their scope](../bugs/import-sets-limits-without-scope.md), and [a restore without a template](../bugs/restore-without-template-breaks-tenants.md).

## What held

| What | How much |
|---|---|
| Cursors of random steps and transactions under a small `result_bytes`: their rows, batons and writes against a model. Only those with a write or `BEGIN IMMEDIATE` met the limit | 12,100 |
| Forwarded cursors and exports, against the writer's own | 120 and 2 |
| The Go client, its driver, three stock clients, `retryingFetch` and proxies, with clocks that jump, and a `sql.Conn` that goes on after a failed `Commit` | 5,654 acknowledged writes, 49 faults |
| `restore-cluster` with a paused worker, or with the command killed and nodes emptied, paused or cut off | 9 restores |
| SQL, show, delete, export, move, undelete and refused creations on names that a restore has yet to fill. Only a purge of a reserved name stops it, as documented | Once each |
| A restore without a template brings back a fork of its tenant, and an undeleted one | Once |
| Short pages of a versioned bucket that takes 300 ms to answer, and its backup | 570 names, many a prefix of another |
| A worker whose log isn't read: each line is written or counted, and it stops on SIGTERM | 6,000 calls, none over 0.3 s |
| `migrate add` again, on files that the earlier program had added in another order. None ran twice | Two folders |

## Leads

- In one run of four, only 35 of 40 cursors with rows of 2 MB ended whole on a worker of 1 GiB. Their errors weren't kept. In a like run, 4 got 429 before their first row.
- Cursors share their tenant's `memory_bytes`, so one of 40 with rows of 5 MB can end with `SQLITE_NOMEM`, before these fixes too.
