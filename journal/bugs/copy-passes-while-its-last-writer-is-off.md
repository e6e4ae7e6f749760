# A copy of storage that lacks only one worker's last second passes while that worker is off

Status: open
Area: storage
Severity: loss

**Found by** a developer (a model), as the remainder of [a fix](last-seconds-copy-of-storage-passes.md).

**How it shows.** The stores are copied, a tenant is created, and every node is killed. The stores start on the copy, and the worker that created the tenant stays off. The others say that the tenant doesn't exist.
When that worker starts, all refuse the copy, unless the name has come as far again.

**Cause.** Other workers hear of a head about a second after it was written.

**Why no fix is possible.** To all that run, this is a power cut just before the creation, with one machine left off. That must be served, so they can't wait for it.
Telling a second worker before each answer would only move the bug to two workers that stay off, and would make every head wait for another machine.
