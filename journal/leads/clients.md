# Leads in the clients, the proxy and the shell

These are suspicions and oddities that are still open. [The trials](../trials/clients.md) have what held.

## Seen

- The SQLite library: if the answer to the `COMMIT` of a transaction that only read is lost, the resend gets `STREAM_EXPIRED`. After a lost answer to `ROLLBACK`, a connection with temporary tables was seen to lose them. Both are errors, and no data is wrong.
- The SQLite library: a write whose `RETURNING` gives megabytes gets `OUTCOME_UNKNOWN` if its answer is lost, though it has applied once. After `INSERT OR ROLLBACK` fails, `sqlite3_changes` keeps its earlier value, where SQLite gives 0.
- `@libsql/client` ignores a named argument that the statement lacks when it runs on a local file. Paddock gives `ARGS_INVALID`, on purpose.
- Prisma reports a broken constraint as P2039, and not as P2002 or P2003, since its client passes on no extended code over HTTP.
- `Transact` runs its function again for all of `RetryFor` if that ignores the error of an `OR ROLLBACK`. Nothing is applied.
- A long cursor over HTTP/1.0 gets 400 from a worker but 504 from the proxy, which invites retries that can't succeed.
- A proxy whose clock is wrong, and not yet corrected, gives `KEY_EXPIRED` if its first write meets a paused writer (6 of 6). Nothing applied.
- A gateway that replaces `Paddock-Stamp` with its own echo keeps a client's fast clock from being corrected.
- When 16 Prisma clients started in one process, one single write through the proxy got 429, and so did a few transactions. That wasn't traced.
- With no trusted authority and one worker dead, a command takes its whole 15 s to report the certificate.
- After its stream has expired with temporary tables, or its baton was refused, the shell's prompt answers every statement by saying that the session has ended.
- Ctrl-C waits behind a paste of over 4 KB that came while a statement ran, so it doesn't interrupt that statement.
- A half-sent request keeps a stopping proxy alive for 90 s.
- With three of seven clocks wrong, a gateway that takes the workers in turn gets administrative calls refused as late.
- A hand-written batch inside a transaction is taken for part of a script of `libsql-client-go` if its last statement has only `sql` and `want_rows`. A step that fails then loses the transaction. In 0.5.0 a space in the JSON prevented that, and now the field `"client"` does.
- A `Session` of the Go client of 0.5.0 is taken for `@tursodatabase/serverless` when its script has a PRAGMA. If that script fails inside its own transaction, the transaction is lost, where 0.5.0 kept it open.

## Only read

- If the SQLite library can't set back a PRAGMA other than those of foreign keys, the program gets the error, but Ruby's `with_tenant` may still pool that connection.
- The proxy's reload keeps the earlier process while a WebSocket has a stream. That wasn't tried under real systemd.
- `libsql-client-go` sends a higher `replication_index` after each transaction, so its requests may miss the cache of decoded shapes. We haven't measured that.
- In a nested Drizzle transaction, `STREAM_EXPIRED` from `ROLLBACK TO` may hide a conflict from the manual's `retrying` function.
- The `ROLLBACK` after a refused statement waits for a place in the Go client, like any other call.
- Transactions through the proxy have no bound on their connections, and might fill a worker's limit. Unread cursors can take all of a proxy's 1,024 connections to a worker.
- A proxy whose clock is 23 hours ahead has its receipts kept for so long, which may fill a busy tenant's 8 GiB.
- A forwarded answer that has begun, on a slow link that is then cut one way, may take over 10 s to fail.
- Two requests with one key at one worker share an entry in `slowAttempts`, so the earlier hears no more reports of progress. A report of waiting also uses one of the two refunds of `Reruns.Refund`.
- Under `stop-slow-storage` on a busy machine, three requests through the proxy were refused after 10.3 to 10.7 s. No worker logged a wait that long, so the time may have passed in the proxy's pool of connections.
- After a power cut on a starved machine, `paddock verify` timed one long cursor at 10.8 s. Its tenant came back 9.1 s after it was sent, and it then streamed beside the backlog. We don't know how much of the rest was its own SQL.
- A server with one file descriptor left accepts a connection, can't duplicate it for the loop, and so drops a client that should have waited.
- A writer may leave a read-only `COMMIT`'s answer to the proxy just before [it drains](../tenant-life.md#in-the-simulation). If the proxy's question outlasts the drain, that gets `STREAM_EXPIRED`. We saw none in 9,000 such transactions beside 2,600 sleeps, some with a proxy that was paused 80 ms at a time.
