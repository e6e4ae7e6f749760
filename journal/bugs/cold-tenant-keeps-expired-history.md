# A cold tenant keeps the files of its expired history

Status: fixed
Area: tenants
Severity: leak

An independent tester (a model) found it on real processes.

**Promise** The janitor expires a cold tenant's history until only its present content is left.

**Steps** Overwrite a row of 100 kB twelve times through the proxy, a checkpoint apart. Put the tenant to sleep, and let its history expire. It kept all 12 files, with 2,642 kB.
The same writes with no keys left 3 files, with 625 kB.

**Cause** A checkpoint's file has its span of the log, its receipts and its pages, and stays while any of those is needed. The proxy gives each write a key, so each file had receipts.
Only a writer's checkpoint dropped expired receipts, and a cold tenant has no writer. Live pages held on to spans and replaced pages in the same way, and so did the last catalog.

**Fix** Once a cold tenant has no history left, the janitor *compacts* it under its own lease. That is one more checkpoint at the same txid. It drops the expired receipts as a writer would,
and so refuses their keys. It moves the other receipts into new files, with the live pages of every file that has a span or a receipt, or more than one replaced byte for eight live ones.
If receipts are left, the head's sweep time is their expiry. The compaction follows the ordinary sweep, so full storage or a damaged page can't stop that.

| Option | Why not |
|---|---|
| Give receipts and spans files of their own | Each checkpoint would make three writes to storage for one, and replaced pages would stay |
| Move only the receipts | It leaves the 625 kB, with the last spans of the log |
| Move every file with any replaced page | One write to a tenant of 5 GB could cost 16 MB for each page that it changed |
| Wake the tenant, and let its writer do it | It costs two standbys, and may start a migration |

**What it nearly broke** A history now begins at a checkpoint that no writer made. An embedded replica that knew an earlier one of the same txid was told to start afresh, and a backup set
its copy aside as not continued. So the new catalog links back to the first checkpoint of its txid, and the backup looks at those links.

**Cost** One read and one write of those files for each spell of cold that outlasts the retention, which is all of a small tenant. Backups copy the new files.
A round of the janitor waits for its compactions, each of which stops after about a minute and goes on in a later round.
A tenant whose history had expired under an earlier release keeps its files until it has been written again, or, if it has receipts, read.

**Tests** Those of `history/compact_test.go` and `TestACopyThatIsContinuedAfterACompactionIsNotSetAside`, which fail without the fix. They also fail the janitor, or wake the tenant, at each of its writes.
