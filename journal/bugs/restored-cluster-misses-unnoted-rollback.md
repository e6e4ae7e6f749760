# A restored cluster passes a bad migration as amended, if the plan never noted its rollback

Status: open
Area: backups
Severity: wrong

**Found by** a developer (a model), as what [marks of versions](../versions.md) leave. An independent tester (a model) showed [its sibling](lagging-copy-passes-as-amended-without-mark.md). Release 0.4.0 has it too.

**How it shows.** A migration is undone with `tenant restore`, with the command of 0.4.0, or before `upgrade finish`. The backup lacks that for some tenant, since a part was down or a run missed it.
After `restore-cluster` and the amendment, that tenant has the bad rows, and isn't held. For an amendment from before `upgrade finish`, `backup restore` does the same.

**Cause.** The copy is just like that of a tenant which rightly keeps a first version.

**What was tried.** [A comparison of times](earlier-copy-predates-amended-plan.md) held such a copy if the amendment came before the loss, along with sound tenants. We took it out when marks came, which gave up that protection.

**Test.** Its case in `openbugs`.
