# If the moving store dies, its successor copies the whole batch again while it is sealed

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.

## How it showed

A batch of slots has 440 MiB, and the new stores' links carry 160 Mbit/s, which is like 27 GB at 10 Gbit/s. s3 has copied the batch and sealed it, and is killed. A sleeping tenant in it gets 503, and is served after 24 s, in 2 runs of 2. Without the kill it waits 2 s. The outage grows with the batch, which is a thirty-second of the group's data.

## Cause

`move` always begins with the first copy, also for slots that are already sealed, and knows of no file as copied (internal/store/mover.go). `copyFile` then reads each file from its own disk and sends it whole to both peers, who have it.

## A right result

The successor copies only what the group lacks, so the seal ends within seconds.

## Of the same kind

Any error after the seal does this too, such as the refusal in `move-overloads-itself`.

The expected failure [`sealed_batch_copied_again.py`](../../openbugs/cases/sealed_batch_copied_again.py) shows it.
