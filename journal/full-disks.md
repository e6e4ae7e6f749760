# A worker's disk that fills or hangs

## The problem

A worker divided its disk's *size* among the cache, the spill file, the spool and the log. Nothing looked at what was *free*, and sorts, journals and uploads had no share at all.
The log grows last, so it was the one that met the end of the disk, and the worker exited. Four bugs came of that, and of nobody asking whether the disk worked:
[the cache](bugs/own-cache-fills-disk-for-good.md), [a sort](bugs/sort-fills-disk-worker-exits.md), [other programs' files](bugs/full-disk-keeps-its-tenants.md) and [a hang](bugs/hung-disk-stays-ready.md).

## Options

| Option | Why not, or why |
|---|---|
| One more pool, for temporary files | Shares of the size are wrong as soon as anything else uses the disk, as other workers do |
| Allocate the whole log at the start | Up to 8 GiB for each worker, on a laptop too |
| Keep the log's whole limit free | A disk of 500 GB with 6 GB free would refuse every journal over 1 MiB |
| **Ask the file system for each MiB, and leave as much free as is taken** | Chosen. It needs no setting, and works at any size. `statfs` costs far less than writing the MiB |

The rule is in `base/room`. Temporary files and unsaved pages leave 64 MiB, and as much again as they hold, up to the log's limit. A tenant's sorts and temporary tables also leave
as much as they hold. The cache has half of what is free beyond 128 MiB, or all but 704 MiB if that is more, and is cut back before any claim is refused.
At first it had nothing below 704 MiB, which [stalled failovers](bugs/tight-disk-stalls-failover.md).

## Who gives up tenants

Saying "unable" in heartbeats, as a [marooned](marooned.md) worker does, would be wrong here: workers on one machine fill up together, and all would then refuse the small commits that they can still make.
So a full worker drains, and only while some other worker has room. That needs the coordinators, which a failover doesn't.

A hung disk needs no drain, since its tenants fail over as soon as they write. What was missing was telling the load balancer. The log can't say so on an idle worker, so
the worker fsyncs one byte every two seconds. Its lateness is counted in the watcher's own turns, or every pause of the process would be blamed on the disk.
[Reads are watched too](bugs/hung-reads-keep-tenants-down.md), and a hang of either makes the worker unable.

## What is left

If other programs take the last 64 MiB before the drain ends, and the log needs a new file, the worker still exits. Requests that were using the disk cache or the spill file when the disk hung [wait until that is noticed](bugs/hung-disk-holds-large-requests.md), for up to 7 s.
