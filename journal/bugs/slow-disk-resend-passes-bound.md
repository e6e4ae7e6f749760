# On a writer with slow disk reads, resends passed the bound and other writes got 429

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), first in a history under faults. Release 0.4.0 has it too.

Each read of the writer's disk took 1.5 s. Four resends of keys from earlier checkpoints and one new write then got 200 after 9 s, 200 after 18 s, and three 429s. With 4 s for each read, the first alone took 24 s. Nothing was lost.

**Cause** A resend looks for its receipt in the write turn. That was one read of the disk cache, but of six chunks, one after another. The detour to storage learned only from whole reads, and needed four.
No chunk took the 5 s after which [the disk counts as hung](hung-reads-keep-tenants-down.md).

**Fix** A chunk that takes 200 ms counts at once, as two slow reads, and a read leaves the cache as soon as the detour is on. All five requests then got 200, after 3 s and after 8 s.
One such chunk isn't enough, since a pause of the machine looks the same.

**Wrong guess** We first only gave a very slow whole read more weight, and a longer detour. The first resend still took 24 s, which showed that it was a single read.

**Cost** Two looks at the clock for each chunk. The detour begins sooner, and as before the worker needs storage for its 2 s. After that it tries the disk again, so requests keep waiting for two chunks at a time while the disk is slow.

**Test** `TestAReadOfManyChunksLeavesAVerySlowDiskAfterTwo`.
