# A request of many describes has no time limit, and can't be cancelled

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). One request stored 1 MB of SQL, and described it 100,000 times. It kept the write turn and a core for minutes after its client had hung up. Syntax errors passed `sql_time_ms` too.

**Cause.** A `describe` didn't count towards a request's 1 GiB of SQL. And only `Tick` looks at the time and the client, which needed a statement that runs.

**Fix.** It counts, and each compilation begins with a `Tick`. Once the time is up, long SQL isn't read any more. `TestSQLThatNeverRunsKeepsToTheLimits` shows it.
Planning, and a `sequence` that is all blank, are still bounded only by that 1 GiB, which takes some seconds.
