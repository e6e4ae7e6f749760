# Content from before the count's history is counted by a list that SQL may have changed

Status: fixed
Area: migrations
Severity: loss

An independent tester (a model) found it, with random restores, skips and changes to `libsql_migrations`, checked against a model.

**How it shows** A tenant's SQL adds the name of its next migration to `libsql_migrations`. The tenant rightly takes that migration all the same. Its count then changes 128 times, by restores or migrations.
It is restored to a point that has the row and lacks the migration. It isn't held, counts the migration as taken, and never runs it: an amount of 5 stayed 5, and should have become 500.
`release --has` with the true name succeeds and changes nothing, since it lowers no count. If the list lacks a still later migration, the tenant is held, and misses the same one after its release.
With 10 restores in place of 130, it is held and then takes the migration.

**Cause** The count's history keeps 128 entries. `Plan.Rewound` gave earlier content the standing `unknown`, whose basis is `byTables` and which has no pin. So `Locate` believed every row of the list,
and `reach` ended the hold and the doubt once the rows covered the plan. Forks, undeletes, exports and backups of that point share that code.

**Fix** Content from before the first entry of a full timeline has the standing `forgotten`: level 0, unsure, and a pin that no list has. Neither its list nor another tool's table adds to its level, so it stays held until `release --has`.
Forks and undeletes carry that standing. An export or a backup of that point lists only `(perhaps more)`, which holds its import. Content of 0.1.0 and 0.2.0 is still `unknown`, until the timeline is full.

**Wrong guess** The first idea was level 0 with the basis `byCount`. That never reads the list again, so a file that lists migrations which its cluster gets only later would have run them twice.
With the pin, such a tenant is held again when they come.

**Cost** Such content needs `release --has` even if its list is true, and its export loses the list's rows. As after any `--has`, the tenant's earlier points then need it too.
Skips of later migrations are forgotten with the rest, so the operator must repeat them before the release.

**Tests** `TestContentFromBeforeTheCountsHistoryTakesEachMigrationOnce` in `e2e` tries a restore, a fork, an undelete, an export and a backup.
`TestOnlyAnOperatorSpeaksForForgottenContent` and `TestForgottenContentTakesNoLaterStepThatItMayHave` try other lists.
