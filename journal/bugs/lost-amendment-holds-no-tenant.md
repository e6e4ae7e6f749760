# An old copy of storage loses an amendment, and no tenant is held

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading. Another showed it.

**How it shows.** `2_cents` multiplied by 1,000, and was paused. Storage was copied. The factor was amended to 100, and a tenant took that. Once storage was put back and the migration resumed, that tenant had 700 from its log, and a new one had 7,000. Both took writes.
A migration that the copy has unpaused needs no `resume`, so the sweep may give cold tenants the replaced SQL before an operator can act.

**Cause.** The plan lives in storage, and goes back with it. A tenant's sum of digests is of each migration's first SQL, which both sides still share. The tenant has the amendment's version tag, but the plan looks only for the tags that it knows.

| Rule | Trouble |
|---|---|
| Hold a tenant with a tag that the plan doesn't know | A tag doesn't name its migration, and a plan forgets all but the last version and rollback of each. It would hold tenants that `amend --keep` has spared |
| Have the plan keep all its tags | Plans of 0.5.0 have already forgotten some. It would also hold the tenants with the right SQL, while the others went on to take the wrong one |

A fix must stop the migration itself.

**Pausing every migration when the loss is accepted comes too late.** It was judged by the runs below and by reading, and wasn't built.

- Workers serve the copy as soon as they start without their marks, which is a step before `accept-loss --all`. In a run whose copy had `2_cents` unpaused, a new tenant took the replaced SQL, had 7,000 and took a write, and nobody had run `accept-loss`. The case never runs that command either.
- By reading, `accept-loss --stores` lets the stores go on first, and changes the record afterwards. A store's `--accept-loss` involves no command on a worker, which learns of the loss later. Each leaves the same gap.
- `resume` declares nothing about the SQL. The case resumes a migration that was paused anyway, so it would still show. Nor may any `add` count, since a routine deployment from an old checkout would release the migration. That needs a declaration of its own.
- Pausing does refuse writes where it should. In a run, a tenant that was created while `2_cents` was paused had its write refused, with the command to run.

**`restore-cluster` had it too.** The plan went back to the backup's. A restored tenant and a new one both had 7,000, and the restore's output said nothing of migrations.

**Fix.** The cluster record has a random mark of the last time that it may have gone back, and the mark that the operator last confirmed. While they differ, `Plan.Next` gives no step, and a tenant that would have one refuses its application's SQL.
That one place covers requests, the sweep, new tenants and templates. A restore and `accept-loss --all` draw the mark as they change the record. Amnesiacs and stores can't, so a writer runs `EraCheck.Ensure`, and asks the first group of stores for its losses, once for each plan before any tenant takes a step of it.
`paddock migrate confirm` ends the wait. `amend` no longer counts a tenant that has the new SQL already, since it would have pushed the operator to `--keep`, which spares the wrong version too.

| Not chosen | Why |
|---|---|
| The era in each plan, with a confirmation for each group | The copy may lack a whole group, and every group made later would need confirming for ever. Release 0.5.0 also drops a plan's unknown fields, and keeps the record's |
| Let `add` and `resume` through, and hold only the tenants | A routine deployment would then stop the writes of every open tenant. They are refused instead, and store nothing |
| Let a tenant that waits answer reads, as others that are behind do | The first version did. After a restore most cold tenants wait, and they answered in the units from before a migration that had long been in force |
| Refuse all writes until the confirmation | It would also cover a migration that the copy lacks altogether, but `accept-loss --all` for two lost disks would stop a whole fleet. The guarantees state that case instead |
| Count every loss that the stores report | Release 0.5.0 noted them only for replicas, so an upgrade would have found old ones, and needed an operator. They count from level 4, and `upgrade finish` notes the earlier ones |

**Cost.** One call to the first group's stores, for each worker and revision of a plan. Replacing every worker's disk while all are stopped now needs a confirmation, since that looks just like an old copy.

**What it can't see.** A copy that [passes the workers' check](copy-passes-while-its-last-writer-is-off.md), until `accept-loss --all`. A store's `--accept-loss` at level 3, and anything on a worker of 0.5.0.

**Tests.** Those of `e2e/migrations_confirm_test.go`, `TestATenantThatAwaitedAConfirmationWritesOnlyOnceItHasCaughtUp` and `TestOnlyALossThatMayReachTheRecordNeedsAConfirmation`.
