# Purge, delete and other calls ignored their body

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A purge with the `id` of a deleted namesake erased the live tenant. A deletion with `dry_run` deleted, and an amendment with only `paused` withdrew the migration's SQL.

**Cause.** Only handlers that wanted a body read one. An amendment and a named token were decoded into the types of their answers, which have more fields.

**Fix.** `Server.admin` refuses every field, so a new route is strict unless it is registered as one that reads its body. A handler that does has a type of its own, which `admin` doesn't take. An amendment has its own type, and needs `sql`. A `name` in a body must be empty, as released commands send it, or the path's. Passing every unknown field that is empty was weighed and dropped: `{"id": ""}` is what a script with an unset variable sends. It costs nothing, but a program that sent stray fields now gets 400.

**Tests.** `TestEveryAdministrativeCallRefusesWhatItWouldIgnore`, which finds the routes in the package's source.
