# A cluster that is restored from an earlier snapshot lacks later legal holds

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The place knew a hold, but a cluster restored with `--snapshot` from before it let the tenant be shredded.

**Cause.** The restore took the whole cluster record from the chosen snapshot.

**Fix.** It also reads the latest record that the place can give, and upholds its holds, retentions, ends of tags and orders to encrypt, by the function that workers use after an old copy.

`TestAClusterFromAnEarlierSnapshotHasTheLaterOrders` and `TestUpholdingAddsWhatKeepsAndTakesNothingAway` show it.
