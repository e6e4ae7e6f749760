# Leads in the SQL engine

From an independent tester (a model), who was trying to break the fixes of lost transactions and shared connections.

Seen once, and not recorded as bugs:

- A body with `keyed_transaction` of `SAVEPOINT a`, a write and `RELEASE a` gets 400, though it leaves nothing open. 0.2.0 ran it. The plan never takes a `RELEASE` to end a transaction.
- A keyed transaction whose stream has a temporary table or over 8 KiB of stored SQL is lost to silence. The next run with that key gets the lost stream's baton from `resent`, and fails. The one after it succeeded. In 0.2.0 the first did.

By reading, and untried:

- `forfeit` runs outside `metered`, with no time left. A `Tick` during its rollback would close a stream whose temporary tables could have been kept.
- Compiling is now on the leash, and reads statistics from pages. A pause of storage there may count against `sql_time_ms`.
- A silent transaction's stream with temporary tables now keeps one of the tenant's 256 places for 5 minutes, not 60 s.
