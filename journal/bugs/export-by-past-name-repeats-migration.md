# An export by a read-only name lacked the doubt of a recent `--has`

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A tenant was converted to cents by hand, and released with `--has`. Until its next checkpoint, `tenant export acme@txid-N` of an earlier commit lacked `(perhaps more)`, so its import converted the amounts again.

**Cause.** A `--has` casts doubt on all earlier commits, but it is only in the writer's log at first. The export took the settings from the stored head.

**Fix.** An export or a dump of the past asks an open tenant's writer for its settings. So does a query at a tag, if the tag's content lacks a migration. Those now wait for a failover of that writer. An operator's word [makes a checkpoint](accepted-loss-forgets-skip-and-migrates-twice.md) too, but the `--has` of a group's first `add` reaches each tenant without one. The writer's own exports go by the same function, `Source.Progress`.

A copy that was made between the change by hand and the `--has` [still can't know of it](copy-before-has-repeats-migration.md), and nor can a tag that was sealed then.

**Test.** `TestEveryWayOutOfATenantListsTheSameMigrations` in `e2e`.
