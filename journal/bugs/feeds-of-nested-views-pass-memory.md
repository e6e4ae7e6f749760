# One tenant's feeds take a worker to four times its memory

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model).

A tenant had 13 views that each named the one before twice. Sixteen readers of its feed took a worker with `--memory 512MiB` past 2 GiB.

**Cause** To learn whether a table is strict, the feed ran `PRAGMA table_list`, which compiles every view. It claimed no memory for that connection.

**Fix** The feed reads the option from the table's SQL. It also claims 32 times the schema's size before SQLite parses that, which is an estimate. The same case takes 97 MiB, and the feeds work.

**Test** `TestAFeedCompilesNoView`, and `TestOnlyAStrictTableKeepsTheDefaultOfAnyAsItIs` for the option.
