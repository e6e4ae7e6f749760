# During an upgrade a sound first `add` was refused, with advice that didn't work

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** The command of 0.4.0 couldn't add golang-migrate's folder. Before `upgrade finish`, a table `invoice_changelog` blocked a first `add` for good.

**Cause.** The [first fix](unread-tools-table-reruns-migrations.md) judged a tool's version against the first file alone, and asked for an answer that needed level 3.

**Fix.** A single first migration isn't refused for a row that a later file may explain: the tenant is held until that comes, as in 0.4.0. `--has none` works before level 3, where it needs nothing stored.

**Tests.** `TestTheFirstFileOfAToolsFolderMayComeAlone`, `TestBeforeTheThirdLevelALookMustMissNoTenantAndCanBeAnswered`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
