# A correct record was refused in an application's own list of versions

Status: fixed
Area: migrations
Severity: outage

**Found by** a developer (a model) who [checked another's table of frameworks](../framework-lists.md), before the release.

**How it showed.** A table `migrations(version)` had the rows 1 and 2, and a migration that added 3 failed. So did one that added `2027-01-02` to `2027-01-01`, the manual's record for Laravel on an empty list, and any migration beside an ordinary table `migration_versions(id, version, title, body)`.

**Cause.** The first table passed for CodeIgniter's count, whose rule expected one row and read any text as a number. The manual's `max(batch) + 1` is null in an empty list. Doctrine's row allowed any further columns.

**Fix.** The rule for counts now only discounts a whole number below one that the table has had. So such a list still can't take numbers out of order, unless the migration disclaims it. The manual uses `ifnull`, and `migration_versions` must have just Doctrine's columns.

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` and `TestOnlyAFrameworksOwnTableNeedsARecord` in `e2e`.
