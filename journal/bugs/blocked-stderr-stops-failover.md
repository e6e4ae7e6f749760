# A node whose standard error is blocked stands still when a peer dies

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it. It breaks this promise: `redundant` means that one more failure would block nothing. The guarantees don't name a stalled reader of the log, either as a fault or as a limit.

## How it shows

One worker's standard error is a pipe that is full, as when the journal's disk hangs or a container's log driver stalls. It serves as usual, and the status says "All is well".
Another worker is then killed. The first now answers no SQL, though its `/readyz` stays 200, and 4 of 6 tenants take no write through the third worker.

It showed in 2 of 2 runs of the case, and in two others. With room in the pipe, no tenant waits. Once the pipe is read, all serve, and nothing is lost.
A peer that was only paused did no harm, nor did the death of a store or a coordinator.

Stores have it too. In one run, with one store's pipe full and a second store killed, no cold tenant opened in 27 s. The control opened all at once.

## Cause

By the code: `link.failed` (`internal/base/peer/link.go`) logs "can't reach a node" while it holds the link's mutex, and the handler writes straight to standard error. Each later `Send` to that peer waits for that mutex in `link.connection`.
A worker sends under the protocol's mutex, and a store under that of its heads, so everything stops. With two of a lease's three members silent, nobody can take over.

## A right result

Logging holds up no work, as `slowlog` already sees to for its own lines. A bounded queue in front of standard error, which drops and counts, would also cover the other lines, such as the one in `liveness.go`.

## Fix

Nodes and the proxy log through `internal/base/logqueue`. A plain queue would lose a process's last lines, so a line is still awaited, for 250 ms. After one that takes longer, lines are queued without waiting, up to 4,096, and the rest are counted.

`TestAStalledReaderCostsOneWaitAndOnlyTheLinesThatDontFit` tests the queue, and `TestAStalledLogStopsNoFailover` a cluster. The finder's case no longer shows the bug.
