# Slow stores that have just restarted swamp each other with repeated questions

Status: fixed
Area: storage
Severity: outage

**Found** by a developer (a model), after `TestAGroupThatMissedOnlyTheOpeningOfItsSlotsServes` had failed in CI under the race detector, on a very busy machine.
On a third of a core, work of about 12 s took 50 s. In one run the group still hadn't caught up two minutes later, though nobody called it any more.

**Cause.** Until a store that may have lost writes has merged its peers' tables, it asks them about each name that a call needs (S2). It repeated up to 1,024 of those questions every 125 ms, whether they were lost or only in a queue.
Peers that couldn't answer so many fell ever further behind, and the pages of the scan that would have ended the merge stood in the same queue.
In the test, the calls were the stores' own: each read the note of each of 2,050 slots from a quorum, to learn whether the group was an old copy.

**Fix.** The wait for a name doubles with each question, up to 2 s, as that for a page did already. A store also asks no peer about a note that it has itself, since a quorum's answer would include its own.

**Cost.** A question that is lost several times is repeated after up to 2 s, and no longer after 125 ms.

**A wrong guess** was that the new turns of [rival movers](rival-movers-keep-slots-sealed-on-slow-link.md) held up the move. But 0.6.0 is as slow. These are single runs under the race detector, on a busy machine:

| Test | Share of a core | 0.6.0 | Before the fix | With local notes |
|---|---|---|---|---|
| The group that missed the opening | All | 31 s | 26 s | |
| | A third | 89 s | 143 s, and once over 210 s | 37 s |
| `TestSlotsMoveUnderLoadWhileStoresFail` | All | 67 s | 72 s | |
| | A third | 121 s | 138 s | |

**Test.** `TestNamesThatStandInAQueueAreAskedForEverLessOften`. Without the fix, 100 calls send each peer 4,105 messages in 5 s.
Whether this also explains [the slow recovery of a swamped group](swamped-group-recovers-slowly.md) wasn't tried. Its stores don't restart, so that is unlikely.
