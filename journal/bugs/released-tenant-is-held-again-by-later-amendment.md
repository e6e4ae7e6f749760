# A tenant that was mended after a rollback was held again by a later amendment

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model), in the check of a fix. No release has it.

**How it showed.** A fork was mended by hand, and released with `--has`. Long afterwards a later migration was amended, and the fork refused writes as `outdated`.

**Cause.** A rollback [covers the later steps](../versions.md), but the release spoke only for those that had been amended by then.

**Fix.** It also speaks for those that have been resumed unchanged, up to the one that `--has` names. A release before the `resume` still does not, since their amendments may be yet to come.
At first it spoke for later ones too, which [let bad rows pass](release-vouches-for-later-migration.md). So a tenant is held again, on purpose, for a migration that nobody has vouched for.

**Test.** `TestAReleaseVouchesOnlyForTheStepsThatItNames`.
