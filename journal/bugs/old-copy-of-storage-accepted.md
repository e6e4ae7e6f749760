# An old copy of the bucket is taken for the original

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Each tenant has one linear history. A client sees its own acknowledged writes. No read shows a commit that later disappears.
- `Paddock-Txid` never goes down.

## How it showed

The bucket is copied. A tenant then takes a second row, at lease 4 and txid 2, and sleeps. 20 s later the workers restart with their own directories, on the copy. `SELECT count(*)` gets 200 and 1, at lease 4 again and txid 1. The status says redundant. Seen in 2 of 2 runs. The control keeps the bucket, and gets 2.

## Cause

Storage's identity is one random number that never changes (`internal/storage/identity.go`). `internal/cluster/binding.go` compares only that. Workers keep no mark of how far storage had got.

## The fix

After a worker has changed any head, it raises the version of its enrolment, at most once a second, and saves that *mark* on its disk (`internal/cluster/mark.go`).
Storage that shows less than a mark is wrong storage. A worker checks before its first call, after an outage, and every 2 s. It also asks others for their marks,
since a new worker, or one that was long down, has none that is later than the copy.

Enrolments are all in the first group of stores. For each later group the mark has the last head that the worker published there (`landmarks.go`), and no call goes to that group until it has shown that head.
A group that is down holds up no other.

That costs each worker two small reads every 2 s, one more for each later group, and up to one write and two fsyncs a second while it changes heads. No commit waits for them.

- The first plan raised the mark every 5 s, and kept it in the label. Raising it after a change leaves a shorter gap, and an idle cluster writes nothing. In a file of its own, deleting it can be the operator's consent.
- Consent must also drop the disk cache and the cached record. The copy will use the same lease numbers again, and so the same file names.

## Where no node can tell

| Case | Why |
|---|---|
| The workers' directories went back with storage | Every disk is then as it would be after a power cut at that moment, when the cluster must serve |
| The copy lacks only changes after the last mark, and the workers crashed | No disk holds a trace of a cold tenant's later head. To close that, each sleep would have to wait for a mark and its fsync |
| An unfinished copy has the marks, but lacks other objects | A missing head looks like a name that was never used. A tenant's workers notice, if it was open |
| Only a worker with no later mark runs | It has nobody to ask. It stops once another starts |

Storage that is swapped beneath running workers, with no outage, is served until the next look. Only a check with every call would close that.

`TestAnOldCopyOfTheStoresServesNothing`, `TestAnOldCopyOfALaterGroupIsRefused` and `TestAnOldCopyOfStorageIsRefusedUntilTheMarkIsDeleted` show it.
