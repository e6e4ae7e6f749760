# A purge leaves the late upload of an import that failed and was repeated

Status: open

**Found** by an independent tester (a model). Release 0.2.0 is not affected.

**Shows** S3 is slow to store an import's upload, and the worker is killed. The import is run again and succeeds, and then the first upload lands. The tenant is purged. `files/acme/1-1`, with all the rows, is still there after 75 s, and nothing is due to remove it. In the control the upload lands before the second import.

**Cause** The fix of `empty-listing-erases-deleted-tenant` narrowed the sweeps (tenant/deleted/deleted.go). `Erase` takes only the leases from the record's `Born`, and `Sweep` starts at the tombstone's. A failed creation's lease lies before that, and is swept only once, by the next creation. 0.2.0 took every earlier lease that no kept tenant had.

**Right** A tenant's erasure also covers the leases between its predecessor's end and its own birth.
