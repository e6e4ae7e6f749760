# A replaced process that wakes makes its replacement exit

Status: fixed
Area: cluster
Severity: outage

**Found** by an independent tester (a model), in a run with random faults that replaced paused nodes. It happened to three workers and a store.

**How it shows** A node is paused, and replaced under its name. Another node restarts, or joins. When the old process wakes, both it and its replacement exit, each saying that another process runs under its name. Only the earlier one should. No commit was lost, and the replacement runs once something restarts it. Until then the cluster lacks that node.

**Cause** A node takes the process that it meets last for the later one (`starts.admit` in `internal/base/peer`). One that started during the pause has met only the replacement. So it takes the old process for newer, retires the replacement, and sends that `frameSuperseded`, which ends it. [The earlier fix](replaced-node-is-accepted-again.md) ends the old process, but doesn't protect the new one.

**What was tried first** A node sees the same handshakes whether it meets the old process first or last, so it needs the order from elsewhere.

A developer (a model) built one way, in about 70 lines and with no clock. Each node told a process which starts of its name it had retired. That process passed them on to all its peers, which then refused them.
The case passed 3 runs of 3. It was dropped, for two reasons:

- It spread a wrong order, and so let a replaced process stay. Say that P has met only the old process, and N only the replacement. The old one reaches N, hears that the replacement came before it, and tells P.
  P then refuses the replacement and keeps the old process, 3 runs of 3 on bare transports. Without the change, P refuses the old one once it has met the replacement.
- If all other nodes restart before the replacement starts, none knows the old process. The replacement still exited, 3 runs of 3.

| Not built | Why |
|---|---|
| Compare start times, or ages | A wrong clock, or one that stood still with its machine, makes the old process the later |
| Keep the process that still answers, or have the replacement ignore `frameSuperseded` | The first keeps a replaced process that runs. With the second, the node that retired the replacement still refuses it |

**The fix** The greeting now carries the process's place in the true order, once it has one. That is a worker's enrolment, or a store's [sitting](../overlapping-failures.md#a-store-proves-its-disk-current).
A node takes back a process that it had retired if its number is higher than that of the one it has now, and retires that one. A new process has no number yet, and replaces any other as before.
So a woken process is admitted for a moment, until the replacement dials again.

To refuse the lower number at once was rejected. After storage is restored the numbers go back, and a dead process that a peer remembers would then shut out a live one.
One case is left: a process that was paused in its first moments, before it had a number, can't be told from one that has just started.
An independent tester (a model) tried that twice with a store, and only the old process exited. It stays a limit in [the guarantees](../../docs/internals/promises.md#where-safety-ends).

**Tests** `TestAWokenProcessDoesNotShutOutItsReplacement`, and `TestAWokenProcessStopsAndItsReplacementStaysThoughOthersHaveRestarted` for a real worker and a real store.
