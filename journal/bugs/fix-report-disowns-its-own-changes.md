# After a worker died, a fix reported few of the rows that it had changed

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A fix with a new key changed 30 tenants, and said that 29 had had it already.

**Cause.** A worker applies a fix far ahead of the answers that it has sent. The request that resumed the run found the key, and nothing said which run had stored it.

**Fix.** Each run has a random id, which its client sends with every request, and which `--into` keeps in its file. From level 5 a tenant stores that id with the key, and answers `recalled` if it finds its own run's. Comparing `applied_at` with the run's start would have rested on two clocks, and on whole seconds.

**Test.** `TestARunOfAFixKnowsItsOwnChanges` in `e2e`.
