# A worker's clean stop during a long migration takes its tenant down until the migration has run again

Status: fixed
Area: migrations
Severity: outage

Found by an independent tester (a model). One SIGTERM is enough. Nothing is lost.

**Promise** Reads go on while a migration runs. After any one fault every tenant is served again within 10 s, and keyed clients see no error in a restart.
The manual excepts only a tenant "that is just waking", and the guarantees' limits don't name this.

**Steps**

1. Add a migration that takes 30 to 60 s on an open tenant. Its reads go on, with the old schema.
2. Send its writer SIGTERM, and keep reading through another worker.

Every read gets 503 after 9 s, for 53 and 59 s in two runs of two. The message is "no writer could take the request in time", with no word of the migration. A migration may take 10 minutes by default.

**Control** Without the signal, every read is served.

**Cause** A new tenure has no `migrated` plan (internal/worker/tenant/migration.go), so its SQL waits for `migrate`, as a cold tenant's does. By the code, any failover, move or drain does the same.

**Fix** A tenure that begins with a move or a failover serves as in a rollout, unless its tenant lacks a migration that has been *promised*: one for which somebody may have been told that no open tenant waits.
The plan keeps each step's earlier terms until then. An answer that would say so first stores the promise, and then polls the workers again. A new writer reads the promise in storage when polls already count its tenant.
So either it knows of the promise and migrates first, or the answer counts it as waiting. A worker also counts a tenant for 2 s after it has left, so that no promise is stored while it is between writers.

**A wrong guess** was a note in the tenant's log that it was serving. A poll can miss a tenant that is between writers, so `add` could have succeeded while the old schema was still served.

**What is left** A tenant that lacks a promised migration, as one that was cold, or held and then released, still answers nothing under a new writer until it has taken it. Any other answer could be wrong.
That is also so if storage doesn't answer the new writer, or if a status is taken while a worker that has restarted within seconds has tenants that nobody answers for. Writes wait for the whole migration, which begins again.

**Cost** Each change that makes a migration due writes the cluster record once more, and polls twice more. `migrate status` may be what writes it. A tenant that is taken over with a migration due reads the record.

**Tests** `TestAHandoverInAMigrationServesWhatWasPromised` in `e2e`; `TestNoAnswerSaysDoneBeforeAPollThatFollowsThePromise` and `TestAWiderOrRetriedStepKeepsItsEarlierPromise` in `worker/tenant/migrate`.
