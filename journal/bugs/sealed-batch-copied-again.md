# If the moving store dies, its successor copies the whole batch again while it is sealed

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.

## How it showed

A batch of slots has 440 MiB, and the new stores' links carry 160 Mbit/s, which is like 27 GB at 10 Gbit/s. s3 has copied the batch and sealed it, and is killed. A sleeping tenant in it gets 503, and is served after 24 s, in 2 runs of 2. Without the kill it waits 2 s. The outage grows with the batch, which is a thirty-second of the group's data.

## Cause

`move` always begins with the first copy, also for slots that are already sealed, and knows of no file as copied (internal/store/mover.go). `copyFile` then reads each file from its own disk and sends it whole to both peers, who have it.

## The fix

Before a batch, the mover lists its peers' files in those slots, and they and it fsync. What it and one peer both have is done. A batch that is already sealed
gets no first copy. The tester's tenant now waits 2.4 s.

Still true: a successor that had fallen behind its peers must get those files under the seal, since two running stores must have each.

`TestASealedBatchIsNotCopiedAgain` shows it.
