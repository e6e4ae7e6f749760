# Orders that every worker must hear

**The problem.** A change of the cluster record was announced to the workers that were listed as up, and then succeeded. A worker that has lost only the coordinators is listed as down and goes on serving. It [began a paused migration](bugs/paused-migration-still-runs-on-unlisted-worker.md), and [created plain tenants](bugs/worker-that-missed-group-encrypt-stores-plain-rows.md).

**The choice.** `Fleet.Confirm` tells every worker that has ever enrolled and isn't removed, as revocations already did. If one doesn't answer, the call fails and names it. The change is stored first, so that a dead worker delays no hold and no pause. A worker that enrols later reads the record before it serves.

**Options that we turned down,** without building them.

- *Wait until the silent worker must have polled.* A worker without storage serves for an hour, and never polls. Making it stop sooner would end service during every outage of storage.
- *Take a refused connection for a dead worker.* A firewall refuses connections too.
- *Make every change an order.* Removing a worker, accepting a loss and `commit-disks 2` are what an operator does because a worker is gone.

**The cost.** While a worker is dead, these commands fail though they have taken effect on the others. For holds and retentions that is stricter than erasure needs, since whoever erases rereads the record. We kept one rule all the same, because a silent worker would still answer by the old one. Lifting a hold is no order: a worker that misses it only keeps more.
