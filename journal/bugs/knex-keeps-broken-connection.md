# Knex keeps a connection that has broken

Status: open
Area: clients
Severity: outage

- Symptom: Knex fails every call with "Client is closed" or `STREAM_EXPIRED` until the application restarts
- Trigger: Its pool doesn't check its connection, and its proxy or worker has stopped, a write got `OUTCOME_UNKNOWN`, or a definition or a PRAGMA was refused
- Remedy: [Have its pool check the connection](../../docs/applications/clients/knex.md)

**Found** by an independent tester (a model). It is what the fixes for [a refusal](knex-fails-for-good-after-one-refusal.md) and [a reload](knex-fails-for-good-after-proxy-reload.md) have left.

**Cause** `@libsql/sqlite3` opens one socket and one stream in its constructor, and never another. Knex's pool takes every connection for sound. With an `http://` URL, the driver itself closes its stream at any refusal.

**Why the server can't mend it** A process that has ended can't keep a socket. After those refusals it could go on, but later statements might then run against what their sender didn't mean.

**Tests** The case of this name in `openbugs` stops the proxy. `TestKnexsPoolReplacesAConnectionThatItValidates` shows the remedy with the real client.
