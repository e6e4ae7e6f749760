# Under steady load, waits jump when many tenants' history expires at once

Status: fixed
Area: storage
Severity: outage

A developer (a model) saw it in [both long runs of the release](../release-figures.md#long-enough-for-checkpoints), in their ninth and twelfth minutes.
The longest wait was 1.7 s in one. In the other, on a starved host, it was 8.7 s, and 10,276 requests failed. All books were correct.

**Traced** Another developer (a model) ran `paddock bench app` with the servers on three cores, and recorded stolen time, fsyncs and the stores' calls. No fsync of a probe took over 62 ms in the first run.

| Load | A read's longest wait in minutes 3, 6, 9 and 12 | In the others, after the first | Failed |
|---|---|---|---|
| `mix@600` for 15 minutes | 56 to 282 ms | 33 to 119 ms | None |
| `mix@900` for 14 minutes, with the cores over three quarters full | 460 to 877 ms | 159 to 289 ms | 102 got 429 in a tenant's queue for its write turn, all in minutes 1 and 13 |

No request took 10 s. In every third minute, the stores took a burst of uploads for 36 s, which is how long the tenants had taken to create.

**Cause** The benchmarks set a retention of two minutes, and expiry waits one more. An open tenant expires its history with a checkpoint, whose time has no jitter, so tenants that were created together stay in step.
That checkpoint counted as one that must keep up, and so stopped giving way to requests after 2 s. Each worker then ran 32 at once. Shortening the retention does the same in any cluster.
We had wrongly suspected work of the stores' own, the timed checkpoints, and the shared disk.

**Fix** Checkpoints that only tidy have a queue of their own, which gives way for up to 10 minutes. To make all 2,000 tenants due at once, we shortened the retention during `mix@700`. Each row is one run, on a shared machine.

| While their history expired | Reads' p99 | The longest read | The longest ORM transaction |
|---|---|---|---|
| Before | 819 ms | 2,785 ms | 3,478 ms |
| After | 26 ms | 117 ms | 235 ms |

**A long run afterwards** A third developer (a model) ran `paddock bench app --duration 14m mix@500` once on 780c0658. The servers and the generator shared three cores, on a machine whose other cores and disk were in use.
None of its 5,743 requests a second failed, and the books were right. The figures are of the whole run, so they don't say in which minutes the longest waits fell.

| | p99 | p99.9 | The longest |
|---|---|---|---|
| Reads | 19 ms | 43 ms | 152 ms |
| Commits of one request | 33 ms | 74 ms | 273 ms |
| ORM transactions | 107 ms | 197 ms | 783 ms |

No stall showed. That is weak evidence for the fix, since the servers used only 1.7 cores, and `mix@600` had kept reads within 282 ms before it.

The release's runs on eight cores weren't repeated. The reasons for their failures weren't kept, and a starved host is outside the bounds on time.

**Cost** On a busy worker, expired history is deleted later: here within 40 s, against 20.

**Test** `TestTenantsWhoseHistoryExpiresTogetherDoNotAllCheckpointAtOnce`.
