# When S3 hung up, a page read as zeros, and the zeros were committed

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it by reading, after runs with kills, pauses and cuts had shown nothing: those use
Paddock's own stores, whose client doesn't wrap the cause of a failure.

## How it showed

1. Start a cluster on S3, behind a TCP gateway.
2. Import a database of 6 MB with an invoice whose row overflows into a far page, where its amount of 125000 lies.
3. Open the tenant with a query that doesn't read that page.
4. For 12 s, have the gateway close each connection with no reply, as one does that has lost its backend.
5. Meanwhile send `INSERT INTO payments SELECT id, amount FROM invoices WHERE id = 1`.

The INSERT gets a 200 after 8 s, and the payment is 0. A `SELECT amount` in its place answers 0, and an INSERT that is sent
after the outage then copies 0 too, since the pooled connection keeps the page. If the gateway resets the connections, the
request gets 503, and its resend is right.

## Cause

Go's HTTP client reports a closed connection as `io.EOF`. The S3 client and `pagefile` wrap it. `mainFile.ReadAt` and
`readFile` in the SQLite layer test `errors.Is(err, io.EOF)`, so they take the failure for the end of the database, and
give SQLite a short read, which means zeros. A restore's `copyPage`, `readHeader` and `btrees.page` have the same test.

## Fix

Either of two changes is enough, and neither costs anything.

- A read of pages never returns an error that wraps `io.EOF`.
- Every reader of pages, of a request's body, of a spooled answer or of a peer's reply takes only the bare `io.EOF` for an end. The linter had asked for
  `errors.Is` there, and no longer does. The uses that remain read a local file or a terminal, or word a message.

The peers' transport had met the same trap earlier, and already hid the cause of a broken connection. A failed dial is wrapped, but never reaches a reader.

## Tests

`TestStorageThatHangsUpIsNotTheEndOfTheDatabase` in `worker/engine`, and `TestARestoreFailsWhenStorageHangsUp` in `worker/tenant/history`, where the restore had reported success.
