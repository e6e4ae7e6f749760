# After one refused call, Knex fails every call

Status: open
Area: clients
Severity: outage

- Symptom: Knex fails every call with `STREAM_EXPIRED` until the application restarts
- Trigger: One of its calls outside a transaction was refused, as with `CONFLICT` or `OVERLOADED`
- Remedy: Destroy that Knex instance, and make a new one

**Found** by an independent tester (a model), with a tenant whose migration had failed.

**Cause** A refusal outside a transaction ends its WebSocket stream, since requests that count on a refused `BEGIN` may be on their way. Knex has one stream, and never replaces it.

**Not tried yet** A stream could go on if the refused requests were only queries and writes of rows. After a refused `BEGIN`, it could go on at the next `BEGIN` or `ROLLBACK`.

**Test** The case of this name in `openbugs`.
