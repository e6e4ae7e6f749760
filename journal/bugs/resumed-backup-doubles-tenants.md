# After an interrupted backup, the next snapshot has tenants twice, and a purged one comes back

Status: open

**Found** by an independent tester (a model). Release 0.2.0 is not affected.

**Shows** Three tenants are backed up. One gets a row, one is purged, and 1,900 are created. The next run is killed after it has saved its progress on the second page of names. The run after that fails with "storage has no trace of it: restore it, or to let it go, create the name and delete it" about the healthy `acme`. Its snapshot has `acme` twice, out of order, and the purged tenant. `restore-cluster` exits 1, and the purged tenant serves its rows again. The control leaves out the interrupted run.

**Cause** `saveProgress` (internal/backup/pass.go) joins the finished parts to the rest of the base, and "a name may be in both". The old `cursor.seek` skipped such repeats. The new `takeThrough` hands them to a later page, where `update` takes them for names that the listing lacks, and keeps their old records. It needs a base part that spans a page's end, and a new name that ends a part on the later page.

**Right** The cursor drops any name that isn't after the last that it gave. The run exits 0, and the restore has `acme`'s two rows and no `gone`.

**Review of the tests** The rewritten `backup_test.go` is stricter about content and kinds of fault, but weaker about interruptions. The old model ran 100 cases over 24 names, with up to 12 commits a step and 30 writes before a failure. The new one runs 12 over 8 names, with 4 and 12, and misses this bug. With the old sizes, and interruptions three times as likely, 17 of 100 seeds failed, and those that were read named tenants as missed. It also no longer asserts that an interrupted run adds no snapshot, or that a prune leaves exactly the latest. Restore those.
