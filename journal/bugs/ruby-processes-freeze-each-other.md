# Two Ruby processes freeze each other for 5 s, and lose transactions

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). About 75 short transactions on two tenants committed in 8 s.

**Cause.** Each process had one tenant's write turn, while another of its threads waited at the server for the other's, and kept Ruby's lock.

**Fix.** [Such a write waits for only 250 ms](../library-failures.md#waiting). About 280 then committed, and no holder lost its transaction. The process still stands still for that long, and the write must be run again. `TestRubysProcessesDoNotWaitForEachOthersTenants` shows it.
