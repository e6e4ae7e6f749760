# Machines that lag without falling silent stall their tenants

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) at last repeated the long waits on one machine, with two workers of six that ran for 10 ms in every 710. A sick worker was its own judge, and nobody took over a tenant that had two sick members.
Now [its partners judge it, and its standbys pull its tenants](../sick-workers.md). That entry has the causes and the figures. `TestTwoWorkersThatStallLoseTheirTenants` shows it in the simulation, and `TestWorkersThatLimpTogetherLoseTheirTenants` on real processes.
No large fleet has been run since, so we can't be sure that this was the only cause there. The rest of this entry is what was known before.

Developers (models) saw each of these once, and traced none:

- Waits of 15 to 24 s, retries included, with [1,008 workers](../fleet.md) at 300,000 commits a second.
- 3.6 s on a capped disk, since the cap of a tenth on evictions was full.
- 6.5 s through the proxy when a machine with two workers was cut off (the verifier's seed 875832457).
- Connections that stalled in [a burst of moves on full machines](../slow-machines.md).

## Run again, on four cores

All nodes and the generator shared four cores of a busy machine, with their data in memory. Workers were two to a failure domain, and a lag was SIGSTOP and SIGCONT in turn. Each run was made once, and all books were right.

| Workers | Commits a second | Fault | Outcome |
|---|---|---|---|
| 48 | 400 | Four stand still for 0.7 s in 0.8, for 0.7 s in 0.71, or for 2 s in 2.1 | They went out as slow. The longest waits were 0.7, 2.9 and 1.2 s |
| 48 | 400 | Ten limp, and fill the places. Then two stand still for 0.7 s in 0.71 | **Repeated:** waits of 2 s for as long as it lasted. Now 2.9 s once, and 43 ms after 10 s |
| 48 | 400 | Two are cut off together, with clients on the proxy | **Repeated:** 6.7 s. After the fix, 1.4 s, though the fault needs an unlucky draw |
| 24 | 5,000 | Twelve are drained, four at a time, on nearly full cores | No connection stalled. The longest wait was 1.9 s |
| 4 | The verifier, seed 200105528, with slow links and disks | A link gains 400 ms | No 429, but **a cursor of 2 MB took 12 s** |

The verifier also passed 90 s of slow disks, forks of the past included, and seed 756878134, where 2 of 11 pauses still held a write for over 3 s. Seed 922485829 gave no 429, and with seed 875832457 on eight workers no wait passed 3.3 s.
The list of faults has grown since, so those seeds no longer give their old runs.

## What was fixed

- **The places went to the earliest.** A worker whose waits are ten times its peers', and 40 ms more, now *crawls*, and goes out ahead of those that only limp. `TestAWorkerThatCrawlsTakesThePlaceOfOneThatIsOnlySlow` shows it.
- **A busy fleet took nobody out.** One that crawls now goes even so, if its machine's work is under a fiftieth of the others'. This may be what kept the lagging machines of the large run in service. It was found by reading, and only `TestDiagnosis` shows it.
- **Fsyncs of over a third of a second were too few to be measured,** so the slowest disks looked well. Also found by reading: `TestFsyncsThatAreFewForBeingSlowAreMeasured`.
- **The proxy compared a cut-off worker with one other,** and waited 5 s if that was its neighbour. It now asks up to three: `TestAComparisonDoesNotWaitForAnotherWorkerThatIsCutOffToo`.
- **Each 128 KiB of a cursor waited a round trip** for its lease. After a slow one, parts are of 1 MiB, which costs that much memory: `TestACursorWhoseProofsAreSlowNeedsFewOfThem`. The verifier's run was not repeated.

## Two more causes, found on one machine

An independent tester (a model) stopped and continued workers among nine in three zones, with 250 requests a second. All books were right. Both causes kept tenants on a lagging machine, but neither gave one request a wait of over 4.6 s.

**A slow worker gave its tenants away slowly.** It slept between two moves, and on such a machine each sleep ends late. So the 2 s that all should take grew with the lag, to 80 s for 3,000 tenants in `TestEvictionsMakeUpForTheTimeThatTheMachineStoodStill`.
The moves' times are now set at the start. Here one worker ran for 15 ms at a time, with 1,800 tenants in all. Each pair ran at once, on a crowded host.

| It stood still for | p99 from 20 to 30 s, before | After |
|---|---|---|
| 600 ms | 350, 535, 529 ms | 33, 520, 20 ms |
| 400 ms | 1,050 ms | 140 ms |

Only the first pair shows this change by itself. In the runs of over 500 ms the worker wasn't out of service at the end, perhaps since the shared host left its peers no room.

**Three that crawled excused each other.** With one in each zone, each saw a third of its peers as slow as itself. None went out, and the p99 was still 1,067 ms after 20 s.
Up to a third of the peers are now left out of the comparison if they crawl, and the rest count as busy with their work too. All three then went out, and that p99 was 5 ms, in one run. `TestDiagnosis` has the cases.
Our first form of this also left out peers whose links were slow. Healthy workers have such links to a lossy zone, and in two of three runs one of them then called itself slow. Now only waits for cores and disks count.

## What is left

The waits of 15 to 24 s and the stalled connections didn't show at this size, so nobody knows whether they are gone.
Later, [30 workers on machines that were probably starved](../grown-fleet.md#the-silent-zone-again-on-three-sets-of-machines) refused thousands of requests with no fault, and one worker was the slowest throughout. Its logs weren't kept.

A Go client whose own machine lags can still fall far behind. With 48 workers and 2,500 commits a second, the generator stood still for 0.7 s in 0.8, for 30 s. A minute later it had not caught up: four in ten calls were refused, and others had waited 100 s.
The generator never slows down, and had about one of the four cores, so this may be plain overload. Its log also shows it leaving healthy workers as silent, since it doesn't allow for its own stalls. That was not traced. With a core of its own, 24 workers and 2,000 commits a second, it grew to 950 MB, and had caught up 20 s after the lag ended.

Later, 24 workers took 2,500 commits a second while their Go client stood still for 0.7 s in 0.8, for 20 s. It had not caught up 20 s afterwards, and 14,666 calls were refused. With [its requests kept on shared connections](lagging-proxy-leaves-shared-connections.md)
it caught up in 16 s, and 739 were refused. Both ran at once on a crowded machine. Three calls still left a healthy worker as silent.

A worker that stands still for over 750 ms again and again now also goes out [as one that flaps](../zones.md#flapping), on its partners' word. That was not tried at the size that showed these waits.
Counting only the time in which a client runs against a silent worker was tried, and dropped: after one long stall the client then stays a second longer with a dead worker, which `TestTheFirstAnswerAfterASharedStallAbandonsNobody` forbids.

## Attempts that were cancelled again and again

An expected failure then showed such waits on two cores. Four of twelve workers stand still for 0.7 s in 0.71, and 128 clients write through the others.
The longest waits in three runs were 16, 32 and 10 s, retries included.

The log of slow requests showed why. Asked who writes, a standby said that the silent writer had failed, so the router cancelled its attempt. But the standby never took over, since it heard the writer again first, and sent the request back.
By then the writer stood still again. Each time it woke, it found the attempt cancelled, and one request made 32.

A request now leaves the same writer on such a word only once. After that it waits until another writer is named, or the link is given up. No request then made over 7 attempts in a first run, and the longest waits in two were 4.4 and 6.4 s.
If the writer really dies during the second attempt, the request no longer hurries its tenant's failover until the link is given up. `TestAWriterThatSeemedToFailAndStillWritesIsLeftOnlyForASuccessor` shows it.

The bug stayed open, since nobody knew whether this was the large fleet's cause.

Another developer (a model) ran the case three more times, and the longest waits were 3.6, 6.7 and 5.0 s. That broke no promise and left nothing to trace, so no further fix was built.

## The Go client, once more

Another developer (a model) ran `paddock bench --workers 24 --tenants 400 --via writer --rate 2500 --duration 50s` on five cores, with its data in memory. For 20 s of that, the generator stood still for 0.7 s in 0.8.
The client didn't stay behind: no call failed, the longest wait was 2.4 s, and the books were right. That fits the guess that the earlier runs lacked cores, and doesn't prove it.

One change was built. `Table.Heard` took any silence of all workers for over 400 ms as a shared stall, after which each gets a moment to answer. The longest wait was then 1.6 s, and the p99 was 1.23 s against 1.26 s, in one run each.
Neither run showed the bug, so nothing shows that the change mends it, and it was left out.
