# A worker sometimes wrote to 1 GiB of memory as it started

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model). `bench overload` with 60 tenants gave a worker's peak memory as 1,154 MB in three runs of six, and as 160 to 207 in the others.
Release 0.3.0 gave 137 or 138 in three runs. Of 20 workers that only started, two had a peak of 1.1 GB, which they had given back again.

**Cause** To ask for huge pages, a worker allocates up to 1 GiB that it means never to touch. But Go clears all of an allocation if it begins in pages that were used before.
That depends on where earlier garbage lay. Release 0.3.0 has the same code, and we didn't find out why it was luckier. The first guess was that the benchmark counted its own memory.

**Fix** The allocation is made by `strings.Builder.Grow`, which doesn't clear. Of 42 workers that then started, none had a peak over 150 MB.

**Test** `TestReservingTheHeapTakesNoMemory`.
