# The status says not redundant while a writer passes a claim that came to nothing

Status: fixed
Area: operations
Severity: wrong

**Found by** the simulation, with seed 8299. Later changes gave that seed another run, so it passed with the bug still there. A developer (a model) read its trace on the old code, and wrote down its weather and faults as a script.
On today's code that failed in 1 timing of 100.

**How it showed.** Two workers claimed the same number at once, each at a different store, and both were refused. The writer found the number taken, and a second later took over from itself (T6).
For those 70 ms the status said not redundant, though nothing had failed and all three members were intact. It was not shown on real nodes.

**Cause.** A writer's new lease counted as a repair if a rival's claim had prompted it.

**Fix.** It counts as one only if a standby is unfit or missing. That removes a special case, and costs nothing. The simulation checks in every run that `redundant` is never said wrongly.

**Test.** `TestRunsThatOnceFailed` in `lab/sim`, which fails in 53 timings of 100 without the fix.
