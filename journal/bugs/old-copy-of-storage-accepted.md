# An old copy of the bucket is taken for the original

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Each tenant has one linear history. A client sees its own acknowledged writes. No read shows a commit that later disappears.
- `Paddock-Txid` never goes down.

## How it showed

The bucket is copied. A tenant then takes a second row, at lease 4 and txid 2, and sleeps. 20 s later the workers restart with their own directories, on the copy. `SELECT count(*)` gets 200 and 1, at lease 4 again and txid 1. The status says redundant. Seen in 2 of 2 runs. The control keeps the bucket, and gets 2.

## Cause

Storage's identity is one random number that never changes (`internal/storage/identity.go`). `internal/cluster/binding.go` compares only that. Workers keep no mark of how far storage had got.

## A right result

Workers that have seen later storage refuse the copy, drop nothing and say why, until the right storage returns or the operator accepts it.

## Of the same kind

By the code, the same holds for a whole group of stores that is restored from snapshots.

The expected failure [`old_copy_of_storage_accepted.py`](../../openbugs/cases/old_copy_of_storage_accepted.py) shows it.
