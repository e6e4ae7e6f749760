# Leads in concurrent transactions, large tenants and clients

From an independent tester (a model).

## Seen, and not recorded as bugs

- `@libsql/client` ignores a named argument that the statement lacks on a local file. Paddock gives `ARGS_INVALID`.

## Only read

- `Transact` takes a statement that is over `request_bytes` for a lost transaction, so it would send it again for 30 s.
- The shell knows a paste's opening mark only if its six bytes come in one read.

## Untried

Receipts at their quota of 8 GiB, Prisma's own client and migrations, partitions and disk faults, tenants over 1.5 GB, and `sqlite3`'s `.recover`. Of the JavaScript package, only the source was read.

## Tried, with nothing wrong

- About 17,000 commits of interleaved concurrent and deferred transactions, each replayed in plain SQLite in commit order, with the same rows, counts and errors. They used triggers, foreign keys, `WITHOUT ROWID`, FTS5, R*Tree,
  savepoints, temporary tables, schema changes and `VACUUM`, on imports with pages of 512 to 65,536 bytes in each vacuum mode. Two ranks differed, where the reference seems to have kept a rolled-back setting of FTS5.
- 15,758 transactions on three `--concurrent` tenants, beside transactions of up to 60 MB and vacuums, under 38 kills, pauses, moves and sleeps. None was lost, split or out of order, and none that failed was applied.
- Transactions of 1.1 and 1.5 GB, across SQLite's lock page, with pages of 1,024 and 65,536 bytes and auto-vacuum. Then kills, `VACUUM`, export, import, restore and a cold open.
- 9,000 random batches and cursors with conditions, stored SQL, and oversize or invalid bodies. What was committed was always what the client had been told.
- 2,400 keyed writes with answers of up to 1 MB, each sent again after a kill and after a sleep.
- Kysely with its migrator, Prisma's adapter, three runs of `drizzle-kit push`, the Go client's values, named arguments and keyed transactions, the dumps of `sqlite3` and Python, and scripts and migrations with other line ends and encodings.
