# `migrate add` stopped halfway through a folder

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** At an empty file, or a name with a space, the earlier files had been rolled out already.

**Cause.** The command checked the files by its own rules, and the worker by further ones, one call at a time.

**Fix.** `POST /v1/migrations` takes the further files as `then`, and stores all or none. A worker of 0.4.0 refuses that field, so upgrade the workers before the command that deploys.

**Tests.** `TestAFolderIsAddedWholeOrNotAtAll`.

**A wrong first fix.** It [hid new migrations from the audit log](audit-log-omits-added-migration.md).
