# A tenant that a backup misses is given its purged namesake's books

Status: open

**Found** by an independent tester (a model).

**Shows** `acme` is backed up, purged, and created again for another customer. Storage loses the new tenant's file, so the next run misses it and fails, rightly. But the snapshot keeps the purged tenant under that name, through `prune --keep-days 0` too. `backup restore PLACE acme` exits 0, says only that "its copy is older", and gives the first customer's rows. In the control no file is lost.

**Cause** `pass.miss` (internal/backup/pass.go) returns the earlier record by name, though the listing's head has another tenant id. 0.2.0 didn't notice the lost file, so this trigger is new.

**Right** An earlier record stands in only for the same tenant id, or if the head can't be read. Otherwise the name has no copy.
