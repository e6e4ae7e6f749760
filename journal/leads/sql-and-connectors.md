# Concurrent writes, batons, other tools' tables, the shell and the dashboard

An independent tester (a model) tried to break the latest fixes to these. It found [a commit that no serial order gives](../bugs/updated-row-hides-disorder.md), [a repeated id](../bugs/release-repeats-autoincrement-id.md),
[a needless conflict](../bugs/insert-into-view-conflicts.md), [starved transactions](../bugs/cursor-starves-transactions.md), [a cut paste](../bugs/paste-during-statement-is-cut.md), [an unguarded dump](../bugs/virtual-table-passes-dump-guard.md),
[migrations out of order](../bugs/dashed-versions-run-out-of-order.md), and Drizzle's files [that run again](../bugs/edited-drizzle-files-run-again.md) or [hold tenants](../bugs/drizzle-early-rows-hold-tenants.md).
The fixes of the last three held when it tried them again. The tools' tables were made by hand: no tool was run.

## Tried, with nothing wrong

- 170 s of 31 kills, stops, pauses, cuts, moves, sleeps and migrations, through workers and two proxies. There were 10,191 commits of concurrent, deferred and savepoint transactions, 658 ended with an old baton, and 259 slow cursors.
  None was lost or split, none that failed was applied, and each cursor had every earlier commit.
- About 3,800 random pairs of concurrent transactions, against plain SQLite in commit order. Five differed, each with an UPDATE before its INSERT as in the first bug. 29 of 30 kinds of blind write committed in either order.
- 23,850 requests of random savepoints and transactions, with resends, against plain SQLite.
- A request beside its stream's unread cursor, in 12 ways. Forty unread cursors across a move, a sleep, a VACUUM, a restore, a purge and a revocation: each was whole or ended with an error.
- 20,686 requests of up to 290 KB through the proxy, with chunks, hang-ups, short patience and 7 pauses. No answer was another's, and no write was lost, doubled, or applied after a refusal.
- Ten shapes of `sqlite3`'s dump, each sent in four ways, with and without `--concurrent`. A migration that is itself a dump.
- The dashboard in Chromium: paging through 150 tenants, a deleted one and its namesake, three kinds of token, the proxy, a paused writer, paused storage and its own worker's death.

## Leads

By reading, and untried:

- Unread cursors can take all of a proxy's 1,024 connections to a worker, which other tenants' first and large requests need.
- The cases of a plan's age, and of a tenant's own `libsql_migrations` in an export, were only read.
