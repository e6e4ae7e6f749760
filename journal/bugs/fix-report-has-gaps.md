# A fix's report had gaps

Status: fixed
Area: tenants
Severity: minor

**Found** by an independent tester (a model), before any release had it. With `--into`, a fix that gave no rows left no table `results`, though the command named it. The file didn't say which tenants had the fix already, so a resumed run's summary left out the rows changed before the interruption.

**Cause** The file was designed for queries.

**Fix** A finished file always has `results`. Its table `tenants` has the column `already`, and a resumed run takes its counts from there. An interrupted fix says that it may have reached more tenants than it reported.

**Test** `TestTheQueryCommand` in `e2e`, and `TestAResumedFileKnowsWhatItsFixHasDone` in `internal/clients/collect`.
