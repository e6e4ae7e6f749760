# A saved frontier could lack both a mirrored head and the mark that stands for it

Status: fixed
Area: storage
Severity: minor

An independent tester (a model) found it by reading the checks for old copies against those of 0.5.0. No release had it.

**Promise** Before a tenant's head is relied on, [a second worker has it on its disk](../../docs/internals/storage.md#the-right-storage), or a later mark of its own.

**Cause** A save read the worker's own heads and the mirrored ones under two holds of the frontier's lock. A raise between the two added its mark to the first, and took the mirrored heads out of the second.
The file then had neither until the next save, a few milliseconds later. To pass an old copy, that needed a crash in those milliseconds too, with the head's writer off.

**Fix** A save reads both under one hold.

**Test** `TestASaveHasAMirroredHeadOrTheRaiseThatStandsForIt` failed in 7 of 10 runs without the fix.
