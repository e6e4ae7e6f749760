# A copy of storage that lacks only its last second passes while both workers that knew of it are off

Status: limit
Area: storage
Severity: loss

- Symptom: An old copy of storage passes for current
- Trigger: It lacks only the last second, and the workers that knew of that have crashed and are still off. Those are two, or one if the second was slow or ran 0.4.0
- Remedy: Stop the workers cleanly before you restore storage, and start them all before you let clients in

**Found by** a developer (a model), as the remainder of [a fix](last-seconds-copy-of-storage-passes.md).

**How it shows.** The stores are copied, a tenant is created, and every node is killed. The stores start on the copy, and two particular workers stay off. The others say that the tenant doesn't exist.
When either of the two starts, all refuse the copy, unless the name has come as far again.

**Cause.** Most workers hear of a head about a second after it was written.

**What was built.** At first it took only the creator staying off, and we had argued that telling a second worker would merely move the bug. But one worker off is the fault that Paddock bears everywhere else.
So a tenant's head now counts as published only once a second worker, in another zone if one is prompt, has it in its frontier. Doing that [only for cold heads](old-copy-loses-woken-tenants-commit.md) wasn't enough.
`TestACopyThatLacksATenantsHeadIsRefusedWhileItsWriterIsOff` shows it.

At first the second worker kept those heads for good, and the full tests showed that one lost head then stopped every tenant. It now raises its own mark, which takes their place within a second, as the writer's does.

Each creation, deletion, wake, sleep, checkpoint and failover now also waits for one call and that worker's fsync, beside its own.
Nothing waits over 250 ms, so with a slow second worker, or one of release 0.4.0, a head is only as safe as before.

**Why the rest can't be fixed.** To all that run, this is a power cut just before the creation, with two machines left off. To refuse it, cold tenants would have to wait whenever any two workers of a fleet are off, or each head would have to wait for every worker.
