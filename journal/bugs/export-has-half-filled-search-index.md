# An export had half a search index while a mend was unfinished

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A search in an exported file found 60,000 of 119,999 rows. No release had this.

**Cause.** The [first fix for large indexes](large-search-index-or-key-stays-wrong.md) emptied and filled them in place. Only SQL waits for a mend, and exports, backups and replicas take pages.

**Fix.** A copy is filled, and swapped in by the last commit. An export from meanwhile has the old index and that copy, which an import drops.

**Test.** `TestASearchIndexOrAKeyIsRepairedOverSeveralCommits` reads the file after a mend was cut short.
