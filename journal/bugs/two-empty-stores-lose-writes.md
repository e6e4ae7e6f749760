# Two stores on empty directories serve on without confirmed writes

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Each tenant has one linear history. A client sees its own acknowledged writes. No read shows a commit that later disappears.
- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

store-2 is down while a tenant takes a second row and sleeps. Then all three stores start, store-0 and store-1 on empty directories, as with a missing mount. `SELECT count(*)` gets 200 and 1, not 2. The status says "All is well". Seen in 2 of 2 runs. The control empties one store, and gets 2.

## Cause

A store merges from both peers (`internal/store/quorum/merge.go`), and counts an empty peer's answer as a full one. `internal/store/identity.go` lets each empty directory take the third's identity. Only a whole group of empty directories is noticed.

## A right result

The group refuses, and the status names the two stores, until their directories return or the operator accepts the loss. Workers already wait like that.

The expected failure [`two_empty_stores_lose_writes.py`](../../openbugs/cases/two_empty_stores_lose_writes.py) shows it.
