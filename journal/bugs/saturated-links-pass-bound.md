# On saturated links, requests wait for over 10 s

Status: fixed
Area: overload
Severity: outage

Developers (models) saw it in the overload benchmark, with links of 1 Mbit/s at ten times their capacity and a worker killed: waits of 20.4 s and 13.8 s in two runs of three,
and later 30 s with unknown outcomes and healthy writers replaced. The books were right. [The trial had been eased](../promises.md#tests-that-were-changed-late) to 4 Mbit/s at three times.

## Causes and fixes

Counting each worker's bytes by kind of message showed the links full for 12 s after a load of 2 s, and hardly any of it commits.

| Cause | Fix |
|---|---|
| The gate stopped counting a request after 8 ms, since earlier ones had been quick. So it let in 350 commits, or 3 s of the link, before the first was late | A request stops counting that early only once a later one has been served. Until then single ones go in to find out |
| Requests passed the gate uncounted for want of a route, though the worker was the tenant's standby | It looks at its own replicas first |
| With no commit ending for a second, the gate forgot the overload | Not while the links lag |
| Every timeout took the queue for a failure. Attaches were resent five times in a round trip, and then given up. Second standbys began rival takeovers. Leases went ahead alone, and uploaded a checkpoint for each commit | The health table measures the *lag*, which is the round trip to most nodes, up to 2 s. Each of those waits allows for it |
| On a congested network a request waited for its writer and asked nobody else, even for a dead writer whose successor was that very worker | It asks the standbys once a second |
| The Go client forgot a flood 2.5 s after its last sign, and then tried the thousands of waiting calls for 30 s. Calls in doubt slept for up to 2 s between attempts | A call that was part of a flood stays so. One in doubt pauses for 0.5 s at most |

We first blamed the padding of heartbeats, but much of it was queued for the dead worker, and never sent. Allowing for the lag alone left waits of 10 to 12 s. The lag at first fell to nothing between two bursts, so it now decays.

## Cost

While round trips to most nodes take over 125 ms, a silent worker is replaced up to twice that round trip later. If its first standby is alive and doesn't act, the second waits up to 3 s longer.
A burst of slow requests at an otherwise idle worker goes in at 32 every 250 ms from the start. The goodput of the first two seconds is still only 12 to 30%.
At 4 Mbit/s with a kill, goodput over 14 s fell from 85 to 76% of the peak, in two runs each, and the longest wait from about 7 to 6 s.

## Tests

`TestOverloadKeepsTheBooksAndTheWriters` is back at 1 Mbit/s and ten times, and holds the longest wait to 10 s. It was 6.7 to 7.4 s in eight runs. The parts have
`TestAQueueThatHasJustFormedLetsFewMoreIn`, `TestANewLeaseWaitsForItsStandbysAsLongAsRoundTripsTake`, `TestAnAnswerThatStandsInTheUsualQueueIsNoSilence`,
`TestOnASlowNetworkADeadWritersStandbysAreStillAsked` and `TestTheCallsOfAFloodThatHasEndedAreNotRetriedForLong`.

**Checked** by an independent tester (a model), who wrote none of it. The trial is stricter than it was, in its load and in its bound on the wait.
