# Python hangs if one thread reads `in_transaction` while another's query has a progress handler

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). Every thread of the process stopped for good.

**Cause.** SQLite's calls for the state take no mutex, so Python makes them with its global lock. The library's took the connection's.

**Fix.** They read atomic copies. `TestPythonsOwnModule` shows it.
