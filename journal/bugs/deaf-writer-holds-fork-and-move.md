# A fork and a move hang on a writer that has just gone deaf

Status: fixed
Area: tenants
Severity: minor

**Found** by an independent tester (a model), once, with this run. Another run with the same seed didn't show it, since a seed doesn't repeat the timing.

```sh
paddock verify --seed 812308936 --duration 7m --proxy --concurrent --roles worker --shortest-fault 33s --longest-fault 40s \
  --rate 300 --faults pause,isolate,no-storage,one-way
```

**How it shows** A fork at a time was sent to the tenant's writer 130 ms before that worker stopped hearing all other nodes, for 33 s. A move of the same tenant was sent to it 3.5 s later.
Neither was answered until its client gave up, after 30 s. A standby took the tenant over within about 2 s, so its SQL went on, and a fork through another worker succeeded. Every promise of safety was kept.

**Cause** Beyond a request's 9 s, a fork is allowed a second for each 256 KiB of its tenant, and a move several times that. A worker that hears nobody can't learn that it is marooned or replaced, so both waited for a store until that time was up.
A test with hanging storage and a tenant of 5 MB shows the same waits. The verifier's own run wasn't traced.

**Fix** Past its 9 s, the caller of a fork, a restore, a migration or a move gets 504 as soon as the writer has been without an answer from storage for 9 s. The work goes on, as it does whenever a caller leaves.
With several groups of stores, only the first counts for that. `TestALargeTenantsForkAndMoveEndOnAWriterThatHearsNoStorage` shows it.
