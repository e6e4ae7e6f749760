# The Go client swaps the arguments of `:2, :1` and `@p2, @p1`

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. Such a statement succeeded, with each value in the place of the other. So did a query or a fix across tenants.

**Cause.** SQLite takes those for names, and fills them in the order in which they appear. `Misnumbered` knew only `$2`.

**Fix.** It knows `:2`, `@2` and `@p2` too, whether they count from 0 or from 1, so the statement is refused. Names such as `:line2` are left alone.

A later tester (a model) saw the same with `:p2, :p1`, `$p2, $p1` and `@P2, @P1`. Those stay as they are: they are names, and SQLite documents that a name takes the next number where it first appears. `sql.Named` or `?2, ?1` says what is meant.

**Test.** `TestMisnumbered`.
