# One long `ALTER TABLE` takes a worker to three times its `--memory`

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). A `CHECK` with a list of 24 MB took a worker with `--memory 512MiB` past 1,500 MiB.

**Cause.** Package `alter` made a growing slice of every token of any `ALTER TABLE` or `DROP`, before SQLite and its limit on memory saw the statement.

**Fix.** Most readers now take just the first tokens, or one at a time. The two that need them all, for `ALTER COLUMN` and for words in double quotes, take at most 250,000, which is 8 MB.
A longer definition of those kinds is refused. So is dropping a table under such a view, if it was stored earlier, until the view is dropped. `TestALongStatementTakesLittleMoreMemoryThanItsText` shows it.
