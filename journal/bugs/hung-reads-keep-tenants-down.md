# A worker whose disk finishes no read keeps its tenants, and the status is well

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it. It breaks these promises:

- After any one fault, every tenant is served again within 10 s.
- A worker whose disk hangs gives up its tenants, and fails `/readyz`.
- `redundant` means that one more failure would block nothing.

## How it shows

One worker's reads of its disk hang, while its writes and fsyncs go on, as they may over bad sectors or on a throttled volume. `strace` held the reads. A real disk would hold only those that the kernel hasn't cached.

Cold tenants whose files are in that worker's disk cache then get 503 through every worker, for as long as it lasts: 5 of 12 did, for 25 s, in 2 of 2 runs of
its case and in one other. Storage has all their data, and two other workers are idle. `/readyz` is 200, and the status says "All is well". The control serves all 12.

In one run that worker was only a standby. After 20 s the status still said that any one node may fail. The writer was then killed, and the 5 of 8 tenants that this standby took over got 503 for the 63 s that we watched.

Nothing was lost, and all served once the reads returned. The same fault on a store delayed no request by over 0.2 s.

## Cause

The worker takes the lease, which needs no read, and then waits in `diskCache.read`, or for its log, with no deadline. The detour (`pagefile/detour.go`) learns only from reads that have ended, and needs four in a row.
The probe (`internal/worker/disk.go`) and `StalledLog` watch only writes. So its heartbeats stay well, and no standby takes over.

## The fix

Each read of the log, the disk cache or the spill file is watched, as the probe is (`base/room/hung.go`). Once one has taken 5 s the disk counts as hung. The worker's heartbeats then say that it is unable,
so its standbys take over and its writers replace it. `/readyz` fails, the status names it, and its disk cache is passed by. All that ends when the read does.

To have the probe read its byte back was the other idea. It would miss a bad sector, and any disk that still answers for one small file.

The case then served all 12 tenants. `TestAWorkerWhoseReadsHangGivesUpItsTenants` in `e2e` fails without it. It costs two atomic additions for each read.
An idle worker whose probe is 5 s late is now also replaced as a standby. A request that was sent to the worker itself [needed another fix](hung-disk-holds-large-requests.md).
