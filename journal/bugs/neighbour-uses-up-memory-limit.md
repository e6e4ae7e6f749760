# A neighbour's arguments count against a tenant's `memory_bytes`, so its tiny statements fail

Status: fixed
Area: overload
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A tenant's requests touch only its own data."

**How it showed.** Two tenants on one worker have the same schema. The victim has `memory_bytes` of 4 or 8 MiB. The neighbour stores a file of 900 KB in each of twelve tables. The victim's `INSERT INTO files0 VALUES (NULL, ?)` of a small integer, or its `count(*)`, then gets `SQLITE_NOMEM`: "work on less data at once". 6 rounds of 6, in 3 runs of 3. With files of 9 bytes, never. It wasn't seen with a limit of 12 MiB, and can't happen from 16 MiB up on one connection.

**Cause.** A cached statement keeps its last arguments: internal/worker/engine/sqlite/execute.go resets it and never clears them. sharing.go pools a connection of up to 16 MiB. limits.go then puts the next tenant's limit on a heap that the neighbour has filled.

**Of the same kind.** internal/worker/engine/meter.go charges inherited memory to the tenant's total too (not run).

**Fix.** Arguments are freed after each run. That wasn't enough, as neighbours' statements take memory too, so what a connection holds when it leaves the pool counts against no limit. Raising SQLite's limit by that much first showed it to the next tenant in `PRAGMA hard_heap_limit`, which the tests of the PRAGMAs caught. The engine now answers that PRAGMA itself.

**Test.** `TestWhatNeighboursLeftInAConnectionCountsAgainstNoLimit`.
