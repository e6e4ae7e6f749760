# A copy of storage that lacked only its last second passed after every worker had crashed

Status: fixed
Area: storage
Severity: loss

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** The stores were copied, a tenant was created, and every node was killed. On the copy the tenant didn't exist, and the status said that all was well.

**Cause.** A worker saved its mark about a second after a write, and not before it answered.

**Fix.** A publish returns only once its head is in the worker's *frontier*, on its disk. The next start looks for those heads, and names them to others until it has found them.
A running worker looks for them after an outage.

| Option | |
|---|---|
| Raise and save the mark before each answer | Every head would wait for a second write to storage |
| Save only the last head | Storage may take overlapping heads in either order, so a copy can have the last and lack another |
| **Keep each head until one that began after it is confirmed** | Chosen. A head that is sent again displaces none, since storage may have had it all along |

**Cost.** Every creation, wake, sleep, checkpoint and failover waits for one more fsync, which those at one time share. We didn't measure that.
We had feared that a full or hung disk would keep a worker from flushing its tenants. So the files are overwritten in place, and nothing waits over 250 ms for them. On such a disk a head is only as safe as before.

**What remains.** Only the worker that wrote a head knows of it at once, so [a copy passes while that worker is off](copy-passes-while-its-last-writer-is-off.md).

**Tests.** `TestACopyThatLacksOnlyTheLastHeadBeforeACrashIsRefused` and its neighbours, and `TestACopyThatLacksAnyHeadLacksOneOfTheFrontier`.
