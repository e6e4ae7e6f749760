# A prune could leave an erased tenant in the place without a word

Status: fixed
Area: backups
Severity: leak

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** After the manual's two commands for erasure, a deleted tenant's records stayed if any other tenant's copy was under way, or a killed export had left its hold.

**Cause.** A prune must spare those objects, and reported only how many it had deleted.

**Fix.** It says what it has kept, and what to do.

**Test.** `TestAPruneSaysWhatItCouldNotErase` in `backup`.
