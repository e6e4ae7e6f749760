# After one refused call, Knex failed every call

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), with a tenant whose migration had failed.

**How it showed** One write rightly got `CONFLICT`. Every later call got `STREAM_EXPIRED`, until the application restarted.

**Cause** Any refusal outside a transaction ended its WebSocket stream, since requests that count on a refused `BEGIN` may be on their way. Knex has one stream, and never replaces it.

**Fix** The socket looks at every request that it refuses or drops, and the worst decides.

| The request | Its stream |
|---|---|
| A query, or a write of rows that surely wasn't applied | Goes on, as after an error of SQLite's |
| A `BEGIN`, or another statement of a transaction's control | Runs nothing until a `ROLLBACK`, or Knex's own `BEGIN;`, as in [a lost transaction](knex-stays-in-transaction-after-failed-commit.md) |
| A write that may have been applied | Ends. That write could land after later ones, and `last_insert_rowid()` would deny it |
| Anything else, or any request of a session that the writer holds | Ends. Later statements may count on its PRAGMA or its temporary table |

The cost is that a write which was sent behind a refused write, outside any transaction, may now run. [Knex still keeps a stream that has ended](knex-keeps-broken-connection.md).

**Rejected** A request that reuses the refused one's id proves that the client has had the error, so everything after it could run. But the driver's `serialize()` sends its next statement after an error too, which would commit alone.

**Tests** `TestAStreamGoesOnAfterARefusalOnlyWhereNothingCanCountOnIt`, and `TestKnexGoesOnAfterARefusal` with the real client.
