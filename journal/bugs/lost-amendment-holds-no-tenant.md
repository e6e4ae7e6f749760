# An old copy of storage loses an amendment, and no tenant is held

Status: open
Area: migrations
Severity: loss

- Symptom: Some tenants take a migration's replaced SQL, and others keep the amended SQL, with no hold
- Trigger: You put storage back to a copy, or restore the cluster from a backup, from between that migration and its amendment
- Remedy: Amend it again before you resume it or let clients in, and roll it back first if tenants have taken the replaced SQL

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

- Workers serve the copy as soon as they start without their marks, which is a step before `accept-loss --all`. In a run whose copy had `2_cents` unpaused, a new tenant took the replaced SQL, had 7,000 and took a write, and nobody had run `accept-loss`. The open case never runs that command either.
- By reading, `accept-loss --stores` lets the stores go on first, and changes the record afterwards. A store's `--accept-loss` involves no command on a worker, which learns of the loss later. Each leaves the same gap.
- `resume` declares nothing about the SQL. The open case resumes a migration that was paused anyway, so it would still show. Nor may any `add` count, since a routine deployment from an old checkout would release the migration. That needs a declaration of its own.
- Pausing does refuse writes where it should. In a run, a tenant that was created while `2_cents` was paused had its write refused, with the command to run.

**What to try next.** Check before a tenant takes a migration, as `EraCheck.Ensure` does before an embedded replica is served. It already waits for another worker's mark to vouch for storage, and otherwise begins an era. A plan would store the era in which it was last declared current, and give no tenant a migration in another one.
That must cover the sweep, new tenants and templates, and the stores' losses. It also needs a mark other than `Losses[""]`, which changes as well once more than 256 single tenants have had a loss accepted. None of this has been built.

**`restore-cluster` isn't covered.** The plan goes back to the backup's. In a run, `2_cents` was paused, backed up, and then amended. After the restore and `resume`, a restored tenant and a new one both had 7,000, and the restore's output said nothing of migrations.
There the tenants agree with each other, since the backup has none that took the amendment. `add` refused the corrected file, so adding each group's folder again warns of it here too, but [the steps of a restore](../../docs/operating/region.md) don't ask for that.

**What warns of it.** [The recovery](../../docs/operating/recovery.md#an-old-copy-of-storage) has you add each group's folder again, and `add` refuses a file whose SQL isn't the plan's.
