# Trials of the migrations' digests and holds for 0.6.0

An independent tester (a model) read the rules for [a tenant's sum of digests](../bugs/lost-migration-passes-for-other-sql.md) and for [a tool's unmatched rows](../bugs/edited-file-reruns-after-declaration.md). It tried them on plain SQLite, and on real processes that began with the program of 0.5.0. What is still suspected is in [the leads](../leads/tenants.md).

## What was found

| Find | Entry |
|---|---|
| After the finish, a plan of 0.5.0 ran its first migration on a tenant that had it | [Fixed](../bugs/earlier-plan-reruns-first-migration.md) |
| A worker of 0.5.0 accepted the new command's `amend` without `--keep` | [Fixed](../bugs/earlier-worker-amends-without-keep.md) |
| An export passed for having a migration whose name had come back with other SQL | [Fixed](../bugs/file-passes-for-other-sql.md) |
| A group's `--has none` spoke for a dump that was loaded afterwards | [Fixed](../bugs/baseline-speaks-for-later-dump.md) |
| A `--has` spoke for what a tool ran afterwards | [Fixed](../bugs/has-speaks-for-tools-later-run.md) |

## What held

| Promise | What was tried |
|---|---|
| No healthy tenant is held, and each migration runs once | 25 tenants: one, and its forks, cold forks, imports, templates' tenants, undeletes and restores from a backup, made at four times. The upgrade from 0.5.0 was finished while a migration had reached only one of them. Then came a CRLF re-save, `amend --keep`, a rollback with an amendment, a skip, a restore, a kill of all workers and `restore-cluster`. `TestNoCopyOfAHealthyTenantIsHeldOnceTheUpgradeIsFinished` keeps it |
| That holds in any order, and beside a tool's old rows | 150 random histories of 25 such events, with the finish anywhere, on a tenant with a row of Drizzle's from before the plan. `TestAHealthyTenantTakesEachStepOnceAndIsNeverInDoubt` keeps it |
| A branch takes no migration, and its file takes each once | A branch made before a migration, and its export imported with `--has` |
| 0.5.0 ignores the new rows of an export | A file from level 4 was imported into a cluster of that program, where it took the next migration and writes |
| Level 3 writes no digest | A tenant's sum comes only from its steps' digests, and only `Plan.add` sets one, from level 4. The random histories check that after each event |
| The guard of stored forms is as strict | The expected digests of `TestTheOldestLevelKeepsItsForms` are unchanged, and the sum is the only field with `leveltest:"zero"`. A check of the level in the encoder would be worse: a worker that had yet to hear of the finish would drop the sum, and hold a healthy tenant |

A failover in the middle of a migration was left to the tests that exist, which pass.
