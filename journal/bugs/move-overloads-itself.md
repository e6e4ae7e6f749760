# A new group's own fetches overload an idle old group, and each refusal starts the batch again

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A new group takes an even share while commits go on, even if a store fails. A group that shares a failure domain is refused.

## How it showed

An idle cluster has 5,000 files of 4 KiB in one batch of slots. Its disks take 2 ms a read. A minute after `add-stores`, no slot has moved. The mover has started over about 80 times ("it is overloaded"), and has sent each peer about 100,000 files. In 2 runs of 2. With no delay it takes 5 s. The work grows with the square of the files, so a full-size group would never finish. The release build with only a cold page cache did the same: 26 restarts and 125,000 copies for 8,000 files.

## Cause

Each fetch claims a length of 64 MiB (internal/store/mover.go), which the source's gate counts as memory (internal/store/gate.go). So a store admits three at once, and the mover sends 64. One refusal by all three stores fails the step, since that call isn't retried (mover.go). The next step sends every earlier file again (mover.go).

## The fix

A fetch claims the file's true size. A file that fails is tried again for 2 s, and stops no other. The next step [copies only what is lacking](sealed-batch-copied-again.md).
The tester's 5,000 files now move in 5 s, each sent once.

`TestAMoveFromSlowDisksSendsEachFileOnce` shows it.
