# `roll-back`'s advice left a fork without the amended migration

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** The operator undid the migration with SQL, as advised, and amended it. The fork still counted it, and mixed dollars with cents. `release --has` with an earlier name reported success.

**Cause.** SQL can't lower a count, and the advice left that out. Its other half, a restore, can't work in a fork.

**Fix.** The advice says that the tenant never takes the amendment, and that its SQL must be run by hand. The release is refused. A command that lowers a count was weighed and dropped, since a repeated one would run a migration twice.

**Tests.** `TestARollbackAccountsForCopiesAndDeletedTenants`.
