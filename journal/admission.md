# Admission

Bookkeepers all close their books on the same day. With input inside every stated limit, 87dad97 ran out of memory, let one tenant
take what all share, timed out every report at once, and under overload replaced healthy writers. `paddock bench month-end` and
`paddock bench overload` reproduce each case.

## The design

The old limits were counts, each for one resource and blind to tenants: 16 reads, 8,192 streams, a sixteenth of memory for bodies, 1,024
requests waiting for a core. A count is wrong for memory, since a connection takes from 0.3 to 256 MB, and a limit that is blind to tenants
goes to whoever comes first. There are only three kinds of resource, so package `admit` has three types, with one rule.

### Bytes: no tenant holds more than it leaves free

This is the dynamic threshold of shared-buffer switches. It needs no count of active tenants and no fixed quota, and it always leaves room.
By itself it starves a large claim, and claims that grow can wait for each other for ever. So one claim at a time, the oldest that doesn't
fit, is outside the count. A pool's bound is therefore its size and one request.

- **Reserving a statement's memory before it runs** was rejected: nothing in its text says whether it takes 100 KB or 100 MB.
- **Waiting where it stands** isn't enough. A sort has a few MB within its first quantum, so 300 that wait hold a gigabyte. A request outside a
  transaction has had no effect until its record is appended, so it is undone, and waits with nothing, its write turn included.
- **Sharing the memory for bodies fairly** would still let any number of slow tenants fill it. Bodies and answers go through the disk instead. Memory is
  then held only while the server works, so every wait for it ends.
- **Idle holders have their own pool**, or open transactions could keep statements waiting for as long as their clients liked.

### Cores: in turn, and not in equal shares

Equal shares make equal jobs all end at the last moment, and hold all their memory until then. First come, first served makes a 5 ms query
wait for every report. Three levels that take turns, with allotments of 10 ms, 100 ms and 1 s, give short jobs the first and long jobs the second.

- **Deadlines in real time**, now plus the allotment, were rejected on paper. Once a backlog is overdue, every new short job waits behind it.
- **A level for each tenant** rather than each job would put a tenant's posting behind 200 reports because its own report is there.
- **Half of the cores** can't give 80% of their rate. With all of them, Go's scheduler looks at the network only every 10 ms, and SQLite's
  sorter doesn't yield for as long. So while long work runs, the worker doubles its threads, and the kernel does the interrupting.

### Requests: a window that forgets slow ones

A fixed bound on requests under way clocks itself, whatever the bottleneck is. But requests that are held through a failover, or behind
reports, would fill it and shut out everyone else. A standing queue delays even the quickest request, and a failover doesn't. So a request stops
counting at four times the quickest recent answer.

- **Measuring the scheduler's delay** sees only the cores, and not a full network or disk.
- **A rate for each tenant, set by feedback,** has to move over four orders of magnitude within the first second.
- **A queue for each tenant** can't tell a light tenant from a heavy one when there are more tenants than places. A decaying tally can.
