# The status said `redundant` while tenants had lost their template's files

Status: fixed
Area: operations
Severity: wrong

**Found by** an independent tester (a model), as a lead.

**How it showed.** With a template's file lost on all three stores, its tenants couldn't be read, and the status was `redundant` with a note.

**Cause.** Nobody can purge a template, so a lost file of one had been made a note, lest the status say no for good.

**Fix.** Stores name the templates that have lost files, and the status looks for tenants that share one. While there are any, or the search hasn't finished, it says no, and names some.
Purging them and restoring them from a backup ends that.

**Cost.** While a template has a lost file, the status scans the heads, in at most a tenth of its time or once a minute.

**Test.** `TestTheStatusNamesTheTenantsOfATemplateThatIsLost` in `e2e`.
