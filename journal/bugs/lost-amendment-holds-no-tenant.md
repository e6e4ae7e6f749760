# An old copy of storage loses an amendment, and no tenant is held

Status: open
Area: migrations
Severity: loss

- Symptom: Some tenants take a migration's replaced SQL, and others keep the amended SQL, with no hold
- Trigger: You put storage back to a copy from between that migration and its amendment
- Remedy: Amend it again before you resume it or let clients in, and roll it back first if tenants have taken the replaced SQL

**Found by** a developer (a model), by reading. Another showed it.

**How it shows.** `2_cents` multiplied by 1,000, and was paused. Storage was copied. The factor was amended to 100, and a tenant took that. Once storage was put back and the migration resumed, that tenant had 700 from its log, and a new one had 7,000. Both took writes.
A migration that the copy has unpaused needs no `resume`, so the sweep may give cold tenants the replaced SQL before an operator can act.

**Cause.** The plan lives in storage, and goes back with it. A tenant's sum of digests is of each migration's first SQL, which both sides still share. The tenant has the amendment's version tag, but the plan looks only for the tags that it knows.

| Rule | Trouble |
|---|---|
| Hold a tenant with a tag that the plan doesn't know | A tag doesn't name its migration, and a plan forgets all but the last version and rollback of each. It would hold tenants that `amend --keep` has spared |
| Have the plan keep all its tags | Plans of 0.5.0 have already forgotten some. It would also hold the tenants with the right SQL, while the others went on to take the wrong one |

A fix must stop the migration itself, as by pausing every migration when an old copy is accepted. That wasn't tried.

**What warns of it.** [The recovery](../../docs/operating/recovery.md#an-old-copy-of-storage) has you add each group's folder again, and `add` refuses a file whose SQL isn't the plan's.
