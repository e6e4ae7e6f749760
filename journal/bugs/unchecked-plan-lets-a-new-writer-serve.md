# A new writer takes writes on the word of a plan that may be an old copy

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer (a model), by reading the [wait for a confirmation](lost-amendment-holds-no-tenant.md). A test of one fleet, with a stub for the record, showed it. No release has that wait.

**How it shows.** Storage is copied during a rollout, so the copy has the step, but not its promise. The application is then deployed, and storage is put back.
A tenant that the copy has open, and that lacks the step, gets a new writer. That took the application's write of 500 cents, which the step would later multiply by 100.

**Cause.** A tenant that changes writers may serve while it takes a step that nobody has promised. It was let go on before its writer had checked whether the record may have gone back.
That lasted as long as the check, which has no end while most workers are silent.

**Fix.** The check comes first. It is made once for each worker and plan, so a failover waits for at most one more call to the stores.

**Test.** `TestANewWriterTakesNoWriteOnTheWordOfAnUncheckedPlan`.
