# A migration that 0.2.0 stored reads a missing column's quoted name as text

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model). It is [fixed for requests and for migrations that are added or amended](quoted-name-becomes-text.md).

**How it shows** A stored migration says `UPDATE users SET name = "full_name"`, and there is no such column. Each tenant that takes it after the upgrade has every name replaced by the word `full_name`, with no error.

**Cause** Steps that an earlier release stored lack `quotes_names`, and run by SQLite's old rule.

**The first fix, which 0.3.0 had,** was partial. Some forms make no sense for a string: a copy to a column that is spelt just so, as drizzle-kit writes it, a test for `NULL`, a comparison with a number, and a calculation. Both ways in which the bug was first met are among them. If such a statement has changed rows, it is compiled again with those words as names (`alter.InsistOnNames`), and a missing one fails the migration. A tenant with no such rows takes it as the others did. On a cluster upgraded from 0.2.0, a cold tenant so kept the names that an open one had lost, a new one got the whole schema, and `amend` brought the cold one on.

Tests: `TestAnOldMigrationChangesNoRowByWhatMustBeAMissingColumn` and `TestAnOldMigrationsStringsInDoubleQuotesStayText` in `internal/worker/engine`. Cost: a tenant whose rows would be spoilt is stuck until the migration is amended, even if a later one repairs them. So is every new tenant, if an earlier migration seeds those rows.

A second tester (a model) found spellings of those forms that the patterns miss, and that still deleted or spoilt a cold tenant's rows: `"a" > -1`, `"a" > .5`, `0 < "a"`, `"a" NOT IN (1, 2)`, a test for `NULL` after `NOT`, `ON` or `SET b =`, and a copy of a name that begins with a digit. Those are now caught, except `NOT IN`, and the manual gave the forms exactly. A test for `NULL` after any `=` would have hit `WHERE name = "Ann" IS NOT NULL`, which is sound, so only the first value after `SET` counts.

**A wrong guess: that no fix was possible for the rest.** `UPDATE users SET name = "full_name"` and `UPDATE tasks SET state = "open"` differ only in their words. The second is sound, and 0.2.0's manual didn't list it among the differences from SQLite. Only the author knows which was meant, so any rule that stops the one stops the other. Two such rules were built, and run on three workers in a test, with sound migrations:

| Rule | A new tenant, where the migration seeds a row and sets `v = "dollars"` | A cold tenant with 5 dollars, where it says `SET n = n * 100 WHERE typeof(n) = "integer"`. The application then writes 700 cents, and the operator amends it |
|---|---|---|
| 0.3.0's | Has its tables | 500 and 700 |
| Refuse every such word | Has no table | 500 and **70,000** |
| Refuse it if the statement changes rows | Has no table | 500 and **70,000** |

So a refusal seemed to alter data too. But that 70,000 was another bug: [a stuck tenant took writes](stuck-tenant-takes-writes.md).

**Fix** With that mended, a refusal loses nothing, so every migration is strict, and the patterns are gone. What remains is an outage for a sound old migration with such a string, on the tenants
that have yet to take it. `migrate dry-run --stored` finds those words before the upgrade: it fetches the SQL, and runs it in the command's own process. Asking the cluster was rejected, since the old release can't answer,
and waking a tenant under the new one already runs the migrations.

**Test** `TestAnEarlierReleasesMigrationReadsNoNameAsText` in `internal/worker/tenant`, and `TestADryRunTakesAFolderOrTheStoredMigrations` in `e2e`.
