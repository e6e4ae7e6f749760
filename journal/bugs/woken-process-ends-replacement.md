# A replaced process that wakes makes its replacement exit

Status: open

**Found** by an independent tester (a model), in a run with random faults that replaced paused nodes. It happened to three workers and a store.

**How it shows** A node is paused, and replaced under its name. Another node restarts, or joins. When the old process wakes, both it and its replacement exit, each saying that another process runs under its name. Only the earlier one should. No commit was lost, and the replacement runs once something restarts it. Until then the cluster lacks that node.

**Cause** A node takes the process that it meets last for the later one (`starts.admit` in `internal/base/peer`). One that started during the pause has met only the replacement. So it takes the old process for newer, retires the replacement, and sends that `frameSuperseded`, which ends it. [The earlier fix](replaced-node-is-accepted-again.md) ends the old process, but doesn't protect the new one.

**Not fixed** Nothing was tried. A worker's enrolment in storage says which process is the later.

**Case** `openbugs/cases/woken_process_ends_replacement.py`. Without the restarts, only the old process exits.
