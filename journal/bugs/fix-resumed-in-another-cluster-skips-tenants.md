# A fix with `--into` resumed another cluster's run, and skipped tenants

Status: fixed
Area: operations
Severity: wrong

**Found** by an independent tester (a model), who interrupted a rehearsal, and ran the same line on a second cluster. It reported 12 of 12 tenants, and had changed 2.

**Cause** The unfinished file was compared only by its request.

**Fix** It also has the cluster's id. A file that 0.6.0 left unfinished is refused, and a fix is safe to run again from its start.

**Test** `TestAResumedFileKnowsWhatItsFixHasDone`.
