# A run of `restore-cluster` that was refused chooses the snapshot for the next

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** Run it with `--snapshot OLD --without typo`, which fails. Then run it with no flags. It restores the old snapshot, and everything since is missing. The failed run has also fenced the place.

**Cause** The hold in the place was named after the new cluster, and any later run took its cut, so that two runs at once would agree. `--without` was checked after the fence and the hold were written.

**Fix** Everything is checked first. Each run that finds no restore under way takes a hold of its own, and only the cluster record says which cut counts. The run that begins the restore puts its hold's name in the fence, for `backup missing`.

`TestARunThatWasRefusedLeavesThePlaceAloneAndChoosesNothingForTheNext` and `TestTheFenceEndsUpNamingTheCutOfTheRunThatBeganTheRestore` show it.
