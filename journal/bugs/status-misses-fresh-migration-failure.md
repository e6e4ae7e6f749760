# The status said "All is well" for a second after a migration had failed

Status: fixed
Area: operations
Severity: wrong

**Found by** a developer (a model), who saw it once. Another made it repeat.

**How it showed.** A tenant wakes, and its migration fails. `GET /v1/status`, sent at once, says "All is well". So a script that deploys and then checks the status may go on. `migrate add` hid it, since it ends by asking for the migrations' status, which notes failures.

**Cause.** The status knew of failures only from the plan in storage, where each worker notes its own once a second.

**Fix.** A worker's answer to the status's survey also has its failures. It costs a few bytes in that answer. To note them before the failure is reported would have made a tenant's request wait for storage.

**Test.** `TestTheStatusNamesAFailedMigrationAtOnce` in `e2e`.
