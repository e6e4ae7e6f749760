# The audit log kept the values in a migration

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** A token with only the scope `audit` read a key that a migration's `UPDATE` had set. The start of a dump that was sent as JSON was kept too.

**Cause.** Every call but a query and a fix was recorded with its raw body.

**Fix.** The one function that makes a call's event masks the strings of `sql` and `then`, and keeps a body only as far as it is a JSON object. The worker's log gets the same text. Events that were stored earlier stay as they are.

**Tests.** `TestACallIsRecordedWithoutValues`.
