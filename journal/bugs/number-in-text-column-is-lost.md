# A number that libSQL had stored as text wasn't found after an import

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model). A time in microseconds, sent by JavaScript into a `TEXT UNIQUE` column, found no row, and was let in a second time.

**Cause** libSQL spells a float with 15 digits, and SQLite since 3.52 with up to 17.

**Fix** [Each database keeps its digits](../float-digits.md).

**Test** `TestFilesFromLibSQL`, in `e2e`.
