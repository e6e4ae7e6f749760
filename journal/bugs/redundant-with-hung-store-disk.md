# The status says redundant while a store's disk hangs

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

store-2's fsyncs stop returning, while an open tenant commits and audit files are stored. 20 s later the status says "All is well", with no problem. store-0 is killed. A cold tenant then gets 503, still after 25 s. Seen in 2 of 2 runs. The control's disk works, and the tenant opens.

The status does turn once store-2 has missed a change to a head. It then says only that the store is "catching up", and to wait.

## Cause

A store's report (`internal/store/link.go`) looks at its peers and its free space, but not at whether its fsyncs finish. Only workers use `timing.DiskStall`.

## A right result

Within seconds the status says not redundant, and names the store's disk.

The expected failure [`redundant_with_hung_store_disk.py`](../../openbugs/cases/redundant_with_hung_store_disk.py) shows it.
