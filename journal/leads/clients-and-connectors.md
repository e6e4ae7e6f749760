# Leads in stock clients, Hrana, keys and the proxy

An independent tester (a model) left these. None has a script.

## Seen once

- Sixteen cursors that their clients don't read hold all of a tenant's turns to read. `SELECT 1` then got 429 after 9 s. The manual gives the limit of 16, but
  the comment on `flush` says that a slow client holds up nobody. By reading, a deferred `BEGIN` and the `ROLLBACK` of a transaction without the write turn need such a turn too.
- `SELECT ?3` with only the named argument `?3` fails for the lack of parameter 1.

## Only read

- A conflict's message lacks `SQLITE_BUSY`. The `retrying` function in docs/sql.md matches on that text, which `@tursodatabase/serverless` doesn't add. In a nested Drizzle
  transaction, `STREAM_EXPIRED` from `ROLLBACK TO` may hide the conflict too.
- A `ROLLBACK` or `close` with the baton before the latest, as after a client's timeout, succeeds without ending the writer's stream. That keeps the write turn for 5 s.
- The proxy reserves 32 MiB for each chunked request, however small. Eight at once leave every request over 64 KiB without retries.
- The proxy corrects its clock only on a `KEY_EXPIRED` that has a status. For a `RELEASE` or a `ROLLBACK` in a transaction, the worker may turn that into a 200.
- The proxy doesn't ask whether a keyed request's client has closed its half of the connection, so a proxy that wakes from a pause may open a stale transaction.
- `lockStream` waits with no deadline, so a request waits for as long as its stream's cursor is being read.

## Untried

The quotas of receipts, the expiry of plain keys after 24 hours, wrong clocks, partitions, 1,024 calls at once on a shared connection, TLS, Prisma, Kysely and drizzle-kit.

## Tried, with nothing wrong

- 18 minutes under 190 kills, stops, pauses, moves and sleeps, with a checkpoint a second, through workers and two proxies. Keyed requests were sent up to three times at once.
  There were 37,262 keyed writes, 35,581 later resends (824 rightly got `KEY_EXPIRED`), 26,387 transactions, 7,595 echoes of values up to 2.5 MB, and 4,360 cursors.
- 27,542 transactions of `@libsql/client`, Drizzle and `@tursodatabase/serverless`, through proxies or `retryingFetch`, under 92 faults and changes of limits. The application ignored
  its statements' errors. No half committed, and no one-request transaction failed.
- About 29,000 calls on shared connections, with interrupts and short patience. No refused call applied.
- 1,500 `describe` requests on tenants with differing schemas, and 2,255 invalid blobs.
