# `migrate add` succeeded although only a canary could have the migration

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), before any release had it. A migration failed on its canary, which was then deleted. The deploy script's `migrate add` of the whole folder succeeded, though no tenant had it.
The application would have written in the new units, and a later `roll-out` would have converted those rows again. A pause in place of the audience did the same.

**Cause** The command ignored `held_by` if that step had also [failed everywhere](typo-stops-every-tenant.md), and left the failure to the status. But the status forgets a failure whose tenants are gone.

**Fix** As its last step, the command looks for a pause or an audience in the plan itself. That also catches one that came while it waited.

**Test** `TestAddingFailsBehindACanaryWhoseFailureIsGone` in `e2e`.
