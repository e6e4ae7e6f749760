# A backup can pair a tenant's earlier copy with an amended plan

Status: open
Area: backups
Severity: wrong

**Found by** a developer (a model), by reading. An independent tester (a model) showed it with a part that was down.

**How it showed.** After a rollback and an amendment, a run misses a tenant, or a part of a continuous backup is behind. A cluster that is restored from that has the corrected SQL, and a tenant with the bad version's rows.

**Cause.** A snapshot has one plan, and a tenant's progress doesn't say which version of a step it took. [The first fix](snapshot-pairs-bad-migration-with-amended-plan.md) covers only amendments during a run.

**Why it is open.** It needs that version in each progress or each copy, which is a change of format that hasn't been tried. A run that misses a tenant fails and names it, and a later run that succeeds is right. For a part that is behind, the restore gives no warning: `Snapshot.with` takes the newest record of any tip, and could compare it with the others.

**Tests.** Its case in `openbugs`, for a missed tenant.
