# A wrong FTS5 table or WITHOUT ROWID key stayed wrong if it was too large for one commit

Status: fixed
Area: sql
Severity: wrong

**Found** by the developer (a model) who wrote the [mend](../dialects.md).

An earlier release may have left an FTS5 index [wrong](delete-corrupts-fts-in-imported-tenant.md), or a key [out of order](upgrade-leaves-decimal-index-out-of-order.md).
If rebuilding it took more than a worker's largest transaction, the worker only named it in its log. Searches and lookups then missed rows, with no error.

**Cause** A rebuild was one commit. An ordinary index that doesn't fit is dropped, but these hold their tables' rows.

**Fix** From level 3 they are filled over several commits, each halved until it fits. What is filled is a copy: a contentless FTS5 table, or a table in the right order. The last commit swaps the trees. If two rows then have one key, the copy gets rowids and the key is set aside.
The tenant runs no SQL between those commits, and a mend that is cut short starts over.

**Checked** A second developer (a model) had 0.4.0 leave a wrong word in an index of 30,000 rows, and upgraded. The tenant was then forked, and exported and imported, as of each of the mend's commits, four of which had the unfinished copy.
All 16 results were mended, and kept nothing of that copy.

**Cost** The index or the table takes twice its room for a while, and a feed may show the copy come and go. If even the smallest step doesn't fit, the tenant refuses SQL until `--cache-disk` is raised.

**Test** `TestASearchIndexOrAKeyIsRepairedOverSeveralCommits`.
