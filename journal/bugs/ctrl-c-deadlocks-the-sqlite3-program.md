# Ctrl-C while the `sqlite3` program prints rows hangs it

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). It happened about one time in four.

**Cause.** `sqlite3_interrupt` locked the registry of handles, which the interrupted thread could be holding.

**Fix.** The registry takes no lock. `TestNamesRefusalsThreadsAndInterrupts` shows it.
