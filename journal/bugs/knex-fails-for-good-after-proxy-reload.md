# After a proxy's reload, Knex fails every call

Status: open
Area: clients
Severity: outage

- Symptom: Knex fails every call with "Client is closed" until the application restarts
- Trigger: Its WebSocket is closed, by a stop of its proxy or worker, or 75 s after the proxy's reload
- Remedy: Destroy that Knex instance, and make a new one

**Found** by an independent tester (a model).

**Cause** The old proxy waits for `@libsql/client` to change sockets, and then closes those that remain. `@libsql/sqlite3`, on which Knex runs, never opens another.

**Not tried yet** The old proxy could keep a socket that is in use, or pass it to the new one. Neither helps after a stop.

**Test** The case of this name in `openbugs`, which stops the proxy.
