# Accepting a loss while the old workers still run gives two writers

Status: fixed
Area: replication
Severity: loss

Developers (models) reasoned it out while designing [what happens to lost directories](../lost-directories.md).

`accept-loss` lets a takeover go on without the old members' answers, so it fences none of them. An old writer and its standby that are only cut off go on
acknowledging commits, which then vanish.

## First attempts, which only narrowed it

`accept-loss` now writes into each replaced worker's enrolment that all its earlier starts must end. Workers read theirs every 2 s, and the command waits 4.5 s before its first takeover.
`TestAcceptingALossEndsTheWorkersOnTheFormerDirectories` shows it, with a second cluster on one bucket.

The old workers end at different moments, and the rest take over meanwhile. At first the command then asked a worker that was no longer a member, and answered that nothing had waited.
That test showed it once in five runs. The command now reads the heads again after each wait.

Ending a worker at *any* later start under its name would be simpler. But then a second cluster that is started on the bucket by mistake would kill the first.
So without consent that holds only between processes that have the same coordinators.

`node remove --accept-loss` didn't wait for the removed worker to read the record. With a writer and a standby that reached only each other and storage, the old writer acknowledged a row that the new one never had.
The command now ends that worker in the same way first, which makes it 4.5 s slower. The open bug's case, with the stores left in reach, lost the row before and doesn't now.

The limit was then held to be storage. But an old pair that reached a fourth worker, which had storage and knew of their removal, still acknowledged three rows of three that the new writer never had.
So a worker that hasn't read its enrolment for 2.5 s now asks up to eight others, each second, to read it. On the same real nodes both then exited before the takeover.
A worker whose own reads fail answers at once, so an outage costs storage nothing.

## What was left

We held that no fix is possible for an old writer and standby that reach only each other and their clients. They see the same in two runs: all else is down, when they must go on, and
they are cut off and the loss was accepted, when they must stop. They exit once they reach storage, or a worker that does.
Coordinators hold no enrolments, so a pair that reaches only those isn't told. And in a fleet of over nine, one that reaches few workers may need several tries to draw one.

## The fix

That proof assumed that they must go on when all else is down, and that no clock may be used. An independent tester (a model) pointed out that neither is promised, while a single writer is.
Workers now serve only during [a term](../terms.md), which the command waits out. The relay through other workers and the wait of 4.5 s are gone.

The command also ended only workers on *other* directories. One that still ran on the original of a copied directory was spared. It now ends every start of a waiting tenant's members but the one that answers it.

`TestWorkersWhoseLossWasAcceptedAnswerNothingThoughTheyStillRun` shows it on real processes, and `TestAPairThatWasGivenUpAnswersNothingThoughOneClockStandsStill` in the simulation.
