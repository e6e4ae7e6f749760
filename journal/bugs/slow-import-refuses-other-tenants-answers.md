# A slow import with one long value gets other tenants' large queries refused

Status: open
Area: overload
Severity: refusal

- Symptom: Queries with answers of many MB get 429 until an import ends
- Trigger: A dump with a value of many MB arrives slowly at a worker with little memory
- Remedy: Import from a machine near the cluster, or import an SQLite file

**Found** by an independent tester (a model). A dump with a text of 12 MB arrived at 500 KB a second at a worker of 512 MB, and another tenant's query of 20 MB got 429 until it ended. 0.6.0 has half of it, and [another fix](dumps-at-once-pass-memory.md) widened it.

**Cause** The import becomes its pool's one larger claim, and holds that while it waits for its client.

**What failed** 511df5a3 received a dump on the disk before it ran any of it. The connection was then silent for the whole run, so a gateway with the manual's settings gave up on any dump that runs for over six minutes. Another tester (a model) showed that, and it was undone.
Shrinking the claim after each statement wouldn't do, since SQLite's connection keeps the memory that it has once needed.
