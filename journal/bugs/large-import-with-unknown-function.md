# An import of over 256 MiB with an index on an unknown function was accepted

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model), whose table then took no row.

**Cause** Only `integrity_check` happened to compile the indexes' expressions, and large files get `quick_check`.

**Fix** `integrity_check` is compiled, and not run, for every file.

**Test** `TestCheckNamesWhatNeedsTheApplicationsOwnCode`.
