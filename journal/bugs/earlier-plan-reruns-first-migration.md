# After the upgrade, an earlier release's plan still ran its first migration on a tenant that had it

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), by reading. Another showed it with the program of 0.5.0.

**How it showed.** A tenant was loaded with SQL that already had 700 cents, and slept. Release 0.5.0 added a migration that copies a table in cents, and then one that swaps the two tables. After the upgrade and its finish, the tenant woke with 70,000.

**Cause.** [The rule that asks about every tenant with tables](dump-loaded-as-sql-reruns-first-migration.md) went by a flag that a group's first `add` stores. No release before 0.5.0 stored one. That release did so only if it guessed that the first migration could run twice, and a later migration could make the guess wrong.

**Fix.** From level 4, a plan whose first migration came before that level doubts every tenant with tables, unless it has `--has none`.

**Cost.** A cold tenant with tables that the upgrade's sweep missed is held, until its own `--has`, or `add --has none` for all of them. So is one in an earlier release's backup, which the saved data of 0.4.0 showed.

**What stays.** At level 3 the plan means what it meant to 0.5.0, since the two run side by side. A sweep then runs the migration, as that release would have. So the upgrade's steps say to give such a tenant its `--has` first.

**Tests.** `TestAnyPlanOfAnEarlierReleaseDoubtsTables`, and `holdsFeatures` in `e2e`, on what each release stored.
