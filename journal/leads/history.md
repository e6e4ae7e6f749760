# Leads from testing the core and the page store

An independent tester (a model) left these. None is shown as a bug.

Seen:
- On one worker with `--memory 128MiB` and `--cache-disk 4MiB`, six requests beside transactions of up to 15 MB took 18 s or
  more. It may be the crawl of a transaction that has outgrown the spill file.
- With `--memory` of 128 to 256 MiB, small transactions now and then got 429 for "its share of the writer's memory for open
  transactions", with three or four open.

Only read:
- A checkpoint drops merged sections of receipts just before the book hears of it, so a keyed request may fail one attempt.

Untried: wrong clocks under load, the proxy and shared connections, thousands of tenants, and failed reads of storage at
each step of a restore, a fork or a migration.
