# An import of an export skipped migrations on the word of a tool that its tenant no longer believed

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test: a fleet started again from `1_a.up` under golang-migrate's old number 2. A tenant took that step and was exported. Once `2_b.up` had been added, the import counted it as taken, and never ran it.
The tenant itself would have been held.

**Cause.** After Paddock's first step a tool's rows can only hold a tenant. A file doesn't say that this has happened, so its tool's rows counted again.

**Fix.** If a file lists migrations, a tool's rows may fill gaps in that list, and beyond its end they only hold the import.

**Cost.** A file on which its tool went on after the export needs `release --has`.

**Test.** `TestAnExportIsHeldByTheRowsThatWouldHoldItsTenant`.
