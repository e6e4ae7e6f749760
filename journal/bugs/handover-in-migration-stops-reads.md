# A worker's clean stop during a long migration takes its tenant down until the migration has run again

Status: open

Found by an independent tester (a model). One SIGTERM is enough. Nothing is lost.

**Promise** Reads go on while a migration runs. After any one fault every tenant is served again within 10 s, and keyed clients see no error in a restart.
The manual excepts only a tenant "that is just waking", and the guarantees' limits don't name this.

**Steps**

1. Add a migration that takes 30 to 60 s on an open tenant. Its reads go on, with the old schema.
2. Send its writer SIGTERM, and keep reading through another worker.

Every read gets 503 after 9 s, for 53 and 59 s in two runs of two. The message is "no writer could take the request in time", with no word of the migration. A migration may take 10 minutes by default.

**Control** Without the signal, every read is served.

**Cause** A new tenure has no `migrated` plan (internal/worker/tenant/migration.go), so its SQL waits for `migrate`, as a cold tenant's does. By the code, any failover, move or drain does the same.

**A right result** Either a handover goes on serving the old schema as the last writer did, while `add` still counts that tenant as waiting, or the guarantees list this limit and the refusal names the migration.
