# `PRAGMA optimize` waits for a turn that its own process has

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). Ruby froze for 5 s, and the thread that had the turn lost its transaction.

**Cause.** The library didn't count `optimize` and `incremental_vacuum` as writes, though the server does.

**Fix.** It does now. `TestNamesRefusalsThreadsAndInterrupts` shows it.
