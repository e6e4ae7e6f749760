# Giving memory back empties other cached pages where the kernel's pages are large

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), who read the code. No such kernel was at hand, so the damage itself has not been seen. Release 0.3.0 has the same line.

**Cause** The cache keeps tenants' pages in frames of 4 KiB, and gives runs of free frames back with `MADV_DONTNEED`. Some kernels for arm64 have pages of 16 or 64 KiB.
Linux refuses a run that doesn't start at one of its pages, but rounds the end up. So up to 15 frames behind the run became zeros, whoever's they were.
A page in memory isn't checked again, so SQL could read those zeros, and commit what it made of them. Kernels for amd64 always have pages of 4 KiB.

**Fix** Only the kernel's pages that lie wholly within a run are given back. Such a kernel therefore gets less back when the free frames are scattered.
SQLite's memories are the only others that are given back or protected in parts, and those parts are multiples of 64 KiB.

**Test** `TestGivingMemoryBackEmptiesNothingBesideIt` in `internal/worker/pages`. It uses quarters of the running kernel's page as frames, and without the fix that kernel empties their neighbours.
