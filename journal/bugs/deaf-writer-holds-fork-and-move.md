# A fork and a move hang on a writer that has just gone deaf

Status: open
Area: tenants
Severity: minor

**Found** by an independent tester (a model), once, with this run. Another run with the same seed didn't show it, since a seed doesn't repeat the timing.

```sh
paddock verify --seed 812308936 --duration 7m --proxy --concurrent --roles worker --shortest-fault 33s --longest-fault 40s \
  --rate 300 --faults pause,isolate,no-storage,one-way
```

**How it shows** A fork at a time was sent to the tenant's writer 130 ms before that worker stopped hearing all other nodes, for 33 s. A move of the same tenant was sent to it 3.5 s later.
Neither was answered until its client gave up, after 30 s. A standby took the tenant over within about 2 s, so its SQL went on, and a fork through another worker succeeded. Every promise of safety was kept.

**Cause** It wasn't traced. The writer's own work on a fork has no deadline, since a large one may rightly take long. We guess that the fork waited for a store's answer, and the move behind it.
Nobody has tried it on 0.3.0.

**A possible fix** End such calls once their worker has had no answer from storage for as long as a request may be held.
