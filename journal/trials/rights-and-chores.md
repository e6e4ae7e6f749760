# Trials of rights, and of the chores beside tags

An independent tester (a model) read the code, and tried it on real processes. It found nothing.

## Rights for tables

| What held | What was tried |
|---|---|
| No statement shows or changes what the token may not | About 115 written by hand: `INSERT ... SELECT *`, `IN table`, views and their triggers, `RETURNING`, upserts, cascades, FTS5, R-trees, statistics, `EXPLAIN` and PRAGMAs. A full token first ran most of them, to fill the caches. Each went through the library and `/v1/batch`, and to a tag by `/v1/execute` and `POST /` |
| A cached statement follows the schema | A view changed its table, and a table its `ON CONFLICT`, by restores and between tags. A migration changed the view too |
| A key shows its answer only under the same rights | Five tokens sent one key to each older call, before and after a sleep. It applied once |
| Other ways refuse | Feeds, replicas' calls, exports, forks, queries and fixes |

## The janitor, the sweep and backups

The backup's program was built with `fullBelow` at 0, so that a small place got incremental runs. The retention was 4 or 6 s.

| What held | What was tried |
|---|---|
| Each snapshot has every change, and nothing that is kept expires | Three random runs of 150 to 240 s: writes, tags of tenants and groups, holds, forks, deletes, undeletes, namesakes, restores, encryption and kills. One was on stores and two on SeaweedFS. Two began with a roll to 0.5.0 and back, and finished the upgrade beside a backup. The third restarted its workers 17 times, which drops names from their lists. After 140 runs of the backup, 128 of them incremental, and 66 prunes, about 2,500 exports of tenants and 3,300 of tags matched a model. So did the cluster's tags and held commits |
| A sweep applies a migration once, and changes no tag | 300 tenants on SeaweedFS, through a roll, a way back and `upgrade finish`. A second sweep followed a group's tag, with 30 deletions and three kills. Every tenant and tag was right, in the cluster and in the backup |

No run lasted the 15 minutes after which a running worker drops a name from its list. A continuous backup, a restore of the cluster and a real embedded replica weren't tried.
