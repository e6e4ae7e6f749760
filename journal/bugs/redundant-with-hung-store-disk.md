# The status says redundant while a store's disk hangs

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

store-2's fsyncs stop returning, while an open tenant commits and audit files are stored. 20 s later the status says "All is well", with no problem. store-0 is killed. A cold tenant then gets 503, still after 25 s. Seen in 2 of 2 runs. The control's disk works, and the tenant opens.

The status does turn once store-2 has missed a change to a head. It then says only that the store is "catching up", and to wait.

## Cause

A store's report (`internal/store/link.go`) looks at its peers and its free space, but not at whether its fsyncs finish. Only workers use `timing.DiskStall`.

## The fix

A store watches the fsyncs of its index and those of its packs. If one kind has finished none for 3 s, its report names the disk, and it
leaves any move of slots to a peer. That lasts 6 s beyond the late fsync, or a disk whose every fsync is late would seem well between two.
A hung disk shows only to someone who uses it, so an idle store fsyncs every 1.5 s, which is the cost.

The workers' `DiskStall` was too short for this: one fsync may cover a file of 64 MiB.

`TestAnIdleStoreWhoseFsyncsHangIsNotUp` and `TestADiskIsLateOnlyWithoutProgress` show it.
