# A start that found its log damaged gave up the evidence before it had noted the damage

Status: fixed
Area: replication
Severity: loss

An independent tester (a model) found it, while trying [the fix for a missing first segment](lost-first-segment-passes-unnoticed.md).

**How it showed** Two of a tenant's three logs were damaged at the front, within about 20 s of its opening. One of those workers started, logged the damage, and exited on an error in its first write.
Its next start saw no damage. The tenant then answered "no such table", and the status said that all was well. Without the failed start, the tenant waited and was named, as it should.

**Cause** A start notes damage in its first series entries, so that a missing replica counts as lost (T2). But `protocol.New` released the log's front, with the damage, before those entries were on disk.
Every other release waits for the entries that replace it.

**Fix** After damage, that release waits for the start's first fsync too. A sound log is still released at once, since a full disk may need the room in order to start.

**Cost** A worker with a damaged log, no ready segment and no room for one (16 MiB) now exits with "no space left on device" until it has that room. Before, it started by recycling the log's front.
An independent tester (a model) ran this on a tmpfs with 1 MiB free. With a ready segment, which a log usually has, a worker with a damaged front still starts.
With damage at the log's end it needed the room before the fix too. Once there was room, every worker started.

**Test** `TestDamageIsNotReleasedBeforeTheLogHasNotedIt`, which fails without the fix.
