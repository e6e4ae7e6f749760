# Clients that are refused by default

## The problem

Thirteen open bugs that lost data or answered wrongly were faults of three client libraries. In most of them the server gets the same bytes as from a correct program, so no narrow refusal could end them.
Seven functions in three packages recognised clients by prefixes and suffixes of their JSON. One space switched them off, and our own Go client depended on such a space.

## The choice

One table, in `base/stock`, recognises a client from its decoded request. Five rules in it refuse a whole client or a kind of call, from level 4 on, and the operator can lift each one.

| Question | Options | Choice |
|---|---|---|
| Whom to refuse | Every stock client of Hrana 3, for good, which a review (a model) tried: 936 fewer lines, but no replica could write and `@tursodatabase/serverless` would go. Or only the known clients, until allowed | The second. An operator who needs replicas can read the faults and accept them |
| How to know libSQL's library | Its header `X-Libsql-Client-Version`, or the `"replication_index":null` in each of its requests | The field. No proxy passes the header on, and a proxy of 0.5.0 never will. The header also varies: the pattern that fits 0.5.29's `libsql-remote-0.9.30` misses 0.3.19's `libsql-remote-libsql-js-remote-0.3.19`, and both send the field |
| Where to look | At each worker's and proxy's entrance, or at the writer | At the writer, which decodes the request anyway and sees every way in. A refused call may therefore wake a cold tenant. Replicas' syncs are refused by their paths |
| How to refuse SQL | With 403, or with an error inside a 200 | Inside. For a pipeline, Turso's clients show only "HTTP error! status: 403" |
| What "in use" means | Seen in the last day by a running worker, or ever seen | Ever seen, and noted in the cluster record. An upgrade restarts every worker just before it is finished, so memory alone would forget. A worker reports a note that storage hasn't taken yet, and `upgrade finish` needs every worker's answer |

A note never expires, so an operator who has replaced the client must say so, with `paddock clients refuse`. That also puts the rule in force while the upgrade can still be undone.
We considered making `upgrade finish` wait a day for rare jobs. That would hold up every cluster for the sake of a few, and a job that is missed gets a clear error and loses nothing.

## What it costs

- A hand-written client that sends `"baton": null` with a lone script, or with a cursor in Turso's form, is taken for `@tursodatabase/sync`. The message says to add a field `"client"`, which no row of the table then looks past.
- Any write in a "write" batch of `@tursodatabase/serverless` counts as a use of `serverless-cascades`, since only a run with cascades barred would show whether it has one.
- A cursor on a WebSocket has the fields of an old `@tursodatabase/serverless`. Our sockets now name themselves, but those of a proxy of 0.5.0 don't, so their cursors are refused after a stream's first request.

## Wrong guesses

A reviewer (a model) tried six versions of `@tursodatabase/serverless`, and got past the first table in three ways. The test of the table now has those versions.

- We took an old version's cursor for its own only if it had no baton. But the refusal handed one out, as did a describe, so every later call passed. Its cursors now count with a baton too, and a refused client gets none.
- We took a "write" batch for a pipeline, as in 1.4.1. Version 1.4.0 sends a cursor, and its `migrate()` cascaded.
- We took `?2` for safe. An object may have the keys `"?2"` and `"?1"` in that order.

We had also only left a rowid beyond 2^53 out of an insert's result. The client then passed `undefined` to the next insert, which stored a NULL parent. Such an insert now fails.

## The exception

Knex's `BEGIN;` after a failed `COMMIT` still counts as its `ROLLBACK`, which is the one match that serves a request. Without it, [Knex fails for good](bugs/knex-stays-in-transaction-after-failed-commit.md) after one lost transaction.
To take every client's `BEGIN` so would let a late `ROLLBACK` end another caller's transaction on a shared connection.
