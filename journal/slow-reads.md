# Nothing waits under the protocol's mutex

## The problem

One mutex guards a worker's share of the protocol. Three things read the log back while they held it: a standby's catch-up,
a fetch for a takeover, and the rewrite of old records. From the kernel's cache a read takes 2 to 3 µs, so nobody noticed.
No fault delayed reads, either.

`TestSlowReadsOfOneLogHoldUpNoOtherTenant` gives each read 8 ms. One tenant with 1,000 records moves to a worker that has none
of them, while another commits on the same writer. Three runs each, on a shared machine:

| | The move | The other tenant's longest commit |
|---|---|---|
| Reads under the mutex | Gave up after 3.5 s | 3.5 s |
| Reads outside it, with neighbours read in one call | 0.14 s | 4.6 to 6.9 ms |

Moving the reads out gives the second column. The first comes from reading neighbours together: 16 calls in place of 1,000.

## What changed

- `Disk.Read` takes a batch, and calls back. The replica may have been trimmed, rewritten or dropped by then, so each caller
  looks again. The simulation delays reads like fsyncs, and cuts batches short.
- A reader hands over what it has after 100 ms. A fetch gives up after 2 s without progress, and a batch of scattered records
  would take longer than that.
- Entries at most 8 KiB apart are read in one call. Replays and checkpoints use the same code.
- Answers to clients were sent by callbacks under the mutex. They are now queued, and whoever releases the mutex sends them.
  The queue is linked through the pooled waiters, so it allocates nothing.

With quick reads it costs little or nothing. With this change and the router's, `paddock bench --cores 6 --tenants 2000` made 26,434, 28,075 and
33,349 commits a second on a virtual machine, in turn with 26,099, 27,262 and 28,580 without them. At 3,000 a second a commit took 850 to 875 µs of CPU, and 829 to 860 without.

## A trap

A standby is back in step once it has been sent the log's last record, since the next then goes out as it is appended. With the
read under the mutex, nothing could be appended in between. Outside it, a busy tenant appends during every read, and its standby
would stay one read behind for ever. So the writer keeps a copy of what is appended during the last batch's read, up to 512 KiB.
