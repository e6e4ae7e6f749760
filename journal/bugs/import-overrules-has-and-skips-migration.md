# An import silently overruled `--has`

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Paddock advised exporting a tenant that counted too many migrations, and importing it with `--has`. The new tenant counted as many, and mixed dollars with cents.

**Cause.** `--has` set a lower bound, which the file's list then raised. A release with too low a `--has` did nothing, and reported success.

**Fix.** The import is refused, and says how to correct the list. Obeying was weighed: a script that gives every file the same `--has` would then run migrations twice on those that have more. The release is refused too, unless it only repeats an earlier one. Its advice is now to run the missing SQL.

**Tests.** `TestAnImportersWordIsObeyedOrRefused`, `TestNoOriginMakesAMigrationRunTwiceOrNever`.
