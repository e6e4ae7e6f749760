# A pipeline could go back to an earlier version, and show a write that wasn't committed

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), who read the code of [R2](../confirming-reads.md#reading-an-earlier-version) and then raced the engine. It was in no release.

**How it showed** One request sent a concurrent `BEGIN`, a `SELECT`, `COMMIT` and the same `SELECT` again, while another client raised a counter. Within 2,500 commits, the second value was lower than the first.
The answer then waited only for the older version to be committed, so a failover could have taken the first value back.

**Cause** A pipeline takes a new snapshot after a concurrent transaction, and its answer rests on the last one. The first `SELECT` found that no earlier version was kept. Before it pinned the latest,
a commit kept one and was applied. The second `SELECT` then took the one that was kept. The model gives each read one version, so it couldn't show this.

**Fix** A request never takes a snapshot behind its last one. `TestAPipelineNeverGoesBackInTime` runs the race.

**What held** in the same test of R1 to R4 and the loop:

- A proxy showed nothing of a writer that only it could reach: no stale row or SQL error, and nothing to a revoked token or to a deleted tenant's. `TestAProxyShowsNothingOfAReplacedWriter` has the cases, and each fails with R3 off.
- Six clients raised and read one counter through every worker and a proxy, with moves and slow fsyncs. None of 22,824 reads was stale, and 15,832 saw a kept version.
- Seeds 9101 to 9104 of `paddock verify`, three of them with `--proxy`, kept every promise through 62 faults of workers on two to four hot tenants.
- A proxy's token was refused on 81 routes, and got only the dashboard's page, the health checks and the time.
- Beside six tenants with long queries, with disk reads of 3 s or with fsyncs of 3 s, another's reads had a p99 of 6 to 9 ms, against 4 to 7 ms alone.
  Six long calls of `instr` on a worker with two threads raised their p50 from 2 to 18 ms. In 0.3.0 it rose to 67 ms.
- The existing tests that these changes touched are as strict as before. One counts two refusals fewer, since a standby no longer knows of a stale read.
