# The status said "All is well" while a store had lost its files

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0. It broke the promise that one store of a group may come back with an old, damaged or
empty disk, if the cluster is `redundant` between losses.

## How it showed

100 sleeping tenants took 400 MiB. Each store in turn lost the files in `packs/`, and started again. The status said "All is well" when
it had fetched 4 to 20 MiB. After the third, about 90 tenants got 503 for good, and the status still said so.

## Cause

Catching up asked only whether the index listed a file. Damage was left to the scrub, which had a sixteenth of the time, and a store's report mentioned neither.

## The fix

A store's files are *in doubt* from its start, and from any new damage that a read finds, since damage seldom comes alone. It then reads
them all at full speed, and repairs as many at once as a pass would. Until that ends it reports trouble, so the status isn't redundant.
It also does while it has a file of which no store has a sound copy, and names one. A damaged file that no peer lists is only logged:
it comes from an upload that failed, and would otherwise keep the status red until its tenant's next sweep.

Cost: after a restart, `redundant` returns only once the store has read all its files, about 35 minutes for each TB at 500 MB/s. It serves meanwhile.
Still true: damage under a running store goes unnoticed until a read or the daily scrub meets it.

`TestAStoreThatLostItsPacksIsUpOnlyOnceItHasItsFiles` and `TestAFileWithNoSoundCopyIsNamedUntilItIsDeleted` show it.
