# With a bucket that takes 300 ms to answer, every backup of 1,000 tenants fails

Status: fixed
Area: backups
Severity: refusal

Found by an independent tester (a model), on SeaweedFS behind a relay that adds the delay. Nothing is lost.

**Promise** A run adds a snapshot of the whole cluster, on either kind of storage (docs/operating/backups.md). No bound on the bucket's distance is given.

**Steps** Create 1,000 tenants in a bucket, and delay its answers by 300 ms. SQL is served, a cold tenant's in under a second, and the status is "All is well".
But `paddock backup run` fails after a minute of retries, with "storage doesn't answer". Two runs of two. So do `tenant list` and `migrate status`.

**Control** With 50, 100 or 200 ms the backup succeeds.

**Cause** A page has 1,000 names. `loadAll` (internal/storage/s3/heads.go) reads their heads 32 at a time, so it takes 32 round trips, and has 9 s for them. Each retry asks for the same page.

**A right result** A listing that runs short of time returns the names that it has, as a short page.

**Fix** `List` reads heads 128 at a time, and after 2 s returns those that it has, as a short page. The finder's case now backs its 1,000 tenants up, in 60 s.

**Test** "a distant bucket gives short pages" in `TestOnARealServer`, which fails without the fix.
