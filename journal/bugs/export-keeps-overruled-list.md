# A copy silently skipped the first migration, if an operator had overruled the tenant's list

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model). A tenant's own SQL had put the first migration's name into `libsql_migrations`, and the operator rightly said `release --has none`.
That migration was later rolled back, and the tenant was restored from a backup. The copy counted as migrated, and had 5 where its source had 500.

**Cause** An export mended the list only if the count had something to say, and a count of 0 seemed to have nothing. An empty list couldn't say "surely none" either, so `backup restore` sent that beside the file, as `?lacks=`, and a plain export lost it.

**Fix** In a cluster with migrations, every export and every copy from a backup has its list mended. "Surely none" is the row `(before NAME)`. It names the first migration, since it says nothing about a cluster that begins with another. `?lacks=` is gone.

**Test** `TestTheListOfACopySaysWhatTheCountDoes` and `TestACopysWordOnTheFirstStepHoldsWhereverItGoes` in `internal/worker/tenant/migrate`.
