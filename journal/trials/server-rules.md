# Trials of the server's rules for 0.6.0

An independent tester (a model) read each rule against its code, and tried it on real processes: three workers, three stores or SeaweedFS, and the real programs of 0.1.0 to 0.5.0. What is still suspected is in [the leads](../leads).

## What was found

| Find | Entry |
|---|---|
| An overlooked worker of 0.2.0 or 0.3.0 erased the groups of an upgraded cluster on a bucket | [Fixed](../bugs/overlooked-worker-erases-groups.md) |
| `case_sensitive_like` still broke an index on a temporary table, and one with `1. LIKE` | [Fixed](../bugs/like-setting-breaks-index.md) |
| A step that goose or Drizzle had applied after `--has` ran again once it was amended. Release 0.5.0 had that right | [The same bug again](../bugs/amend-reruns-tool-migration.md) |

## What held

| Promise | What was tried |
|---|---|
| A compaction changes no content, receipt or cursor | 24 tenants for 150 s with a retention of 1 s, on stores and on a bucket. Between keyed writes, each slept and then met a check, a fork, an export, a query across tenants or a restore: about 650 in each run. Six feeds had every update, about 40 snapshots passed `backup check`, and `restore-cluster` from the continuous backup gave every row and receipt |
| A crash during a compaction loses nothing | Seven kills of all nodes, within 0.25 s of the janitor's claim of five tenants of 30 MB. Rows and receipts were right each time |
| 0.5.0 reads what a compaction stored | At level 3, its workers took over eight compacted tenants, half of them from a template. Rows, keys and feeds' cursors were right |
| A compaction frees what it says | A tenant of 93 MB had 238 MB in a snapshot before, and 93 MB after. Neither that snapshot nor the next set its copy aside |
| A backup counts on no unreadable object | With no permission on any file, `backup check` failed. The next run warned and copied all again, and then passed |
| `LIKE` has one meaning from level 4 | An index that 0.5.0 wrote with the setting on was right after the finish, a fork of the past, a restore, a backup's restore, and an import of a backup's export. So were those of six transactions that were open during the finish, of which a concurrent one had to run again |
| Files cross levels | An export from level 4 read the same in 0.5.0, and at level 3 before and after a roll-back, as a tenant and as a template |
| An argument matches a partial index only where it should | 1,040 pairs of a literal and an argument, under four affinities, agreed with `NOT INDEXED` |
| A file in use is never imported torn | 42 imports beside a writer, in seven modes of its journal. Each was whole or refused |
| A large import's indexes are checked | 295 MB with `NOCASE`, `RTRIM`, descending and partial indexes passed. With one index's definition changed, it was refused |
| Local time is UTC from level 4 | Workers in Tokyo's zone |
| Calls that nothing can undo need a deadline | A bare purge, retention and finish got 400. The command of 0.5.0 could still make all three. A deleted branch can be brought back, so that needs none |
| No tool's table counts | 20 tenants with goose's or Drizzle's table: imported, of a template, made with SQL, forked, undeleted and restored. After the upgrade each was right or held, and `suggest` named the right step. A roll-back to 0.5.0 ran no step twice |
| The upgrade's sweep spares tenants that hold | It did for all but a deleted tenant and new ones of the old template. It must run for each group, and end first |
| A rolled-back version never serves unnoticed | In a mixed cluster, an undeleted tenant was held, and a backup's copy was refused |
| A rollback goes only to a confirmed commit | For a migration that 0.4.0 ran, `roll-back` was refused at level 3, and right after the finish |
| Django's placeholders are refused | Both wordings, by the command and by HTTP, also with a BOM and CRLF |

## The edited tests

| Edit | Judgement |
|---|---|
| The tenant `behind` of 0.5.0's archive is held | As strict. It must be unchanged and refuse writes, and then meets every earlier assertion |
| `trials/upgrade_test.go` | Only the levels' numbers differ |
| The simulation runs at levels 3 and 4 | As strict. The two skips that went were for lower levels |
| `cluster/offline_test.go` in place of the tests of editions | It covers the refusal that replaced the wait |
| No test of the rise of a level asserts compression | `TestEachFormHasTheBytesThatReleasesStored` does |
| Two tests of a transaction that is open while the level rises were deleted | Weaker, since level 4 relies on the same rules. `TestATransactionFromBeforeTheFourthLevelCommitsAndIsRepaired` replaces them |

## What was left out

Real Glacier and KMS; embedded replicas beside a compaction; and an export edited by an SQLite that reads defaults otherwise.
