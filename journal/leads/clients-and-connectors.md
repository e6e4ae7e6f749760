# Leads in stock clients, Hrana, keys and the proxy

An independent tester (a model) left these. None has a script.

## Seen once

- `SELECT ?3` with only the named argument `?3` gets `ARGS_INVALID`, for the lack of parameter 1. It repeats, and nothing is run.

## Only read

- In a nested Drizzle transaction, `STREAM_EXPIRED` from `ROLLBACK TO` may hide a conflict from the `retrying` function in docs/applications/sql.md.
- The proxy reserves 32 MiB for each chunked request, however small. Eight at once leave every request over 64 KiB without retries.

## Untried

The quotas of receipts, the expiry of plain keys after 24 hours, wrong clocks, partitions, 1,024 calls at once on a shared connection, TLS, Prisma, Kysely and drizzle-kit.

## Tried, with nothing wrong

- 18 minutes under 190 kills, stops, pauses, moves and sleeps, with a checkpoint a second, through workers and two proxies. Keyed requests were sent up to three times at once.
  There were 37,262 keyed writes, 35,581 later resends (824 rightly got `KEY_EXPIRED`), 26,387 transactions, 7,595 echoes of values up to 2.5 MB, and 4,360 cursors.
- 27,542 transactions of `@libsql/client`, Drizzle and `@tursodatabase/serverless`, through proxies or `retryingFetch`, under 92 faults and changes of limits. The application ignored
  its statements' errors. No half committed, and no one-request transaction failed.
- About 29,000 calls on shared connections, with interrupts and short patience. No refused call applied.
- 1,500 `describe` requests on tenants with differing schemas, and 2,255 invalid blobs.
