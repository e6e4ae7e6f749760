# Six voters for heads

## The problem

After a power cut no store has a witness, so each of three needs both its peers (S2). If one stays off, every tenant waits for the operator.
[The model](overlapping-failures.md#a-power-cut-for-stores) showed that six voters with quorums of four can serve at once. This entry is about building them. [The protocol](../docs/internals/protocol.md#six-voters) has the rules.

## Who knows of the six

| Option | Outcome |
|---|---|
| The map of slots lists all six, and clients call any | The first plan. It needs a new format of the map. Growing the first group would change every worker's flags, and the owner that every other store has in its directory |
| Only the group's own stores know of the three that just vote | **Chosen.** V4 already forbids a client to count a quorum, so it needn't know the size. No stored format changes, and a group grows with no other node's restart. The status learns the voters from a holder's report |

Only holders lead clients' calls. That loses nothing, since a group with no holder in reach has no files either. `base/voting` has all the arithmetic, and three stores are a case of it.

## Listings

A client used to ask all three stores, take two pages, and then ask whether those stores had restarted. Now one store gathers the pages, for both sizes. It reads its own page, waits until that is on disk, and only then asks its peers.
A peer that shows the same head and no later promise has then answered as it would have answered a `Publish` that this store leads. So "settled" needs no rule of its own, and the round of questions about restarts is gone.

## Directories

A voter on an empty directory must not vote, since any number may start on those.

| Option | Outcome |
|---|---|
| Vote at once if the roster names this directory | Rejected on paper. A store may serve on another directory, and return to its own before the roster has changed. It is then an old disk that nobody has counted |
| Vote at once if the directory's stamp has the latest sitting, by three peers' word | **Chosen** (V6). Only a directory that has caught up has a stamp, and any other start raises the sitting at all five first |
| Let two new directories catch up with no consent, unless both are holders | A wrong guess, and it was built. Four copies less two seemed plenty. The model found that a voter can acknowledge, be emptied, merge from two peers before the call reaches them, and from the leader after that was emptied too (`voters/off/S4-in-turn`). Two that are lost at one moment are safe, but a store can't tell the cases apart. So S4 stays as it is |

Voters use no proofs. P5 rests on a new sitting at every start with no proof, and V6 starts without one.
That has a price: a holder that restarts while another holder is down can't know that it has every file, so the group lists no files until that one is back or replaced. Three stores bear a *crash* there, by their witnesses.
[Backups now do without that](bugs/six-stores-make-no-backups.md). Any other such listing fails at once. It would otherwise be retried for 30 s inside each checkpoint that expires history.

## Growing a group

The first group never gives up slot 0, so adding a group of six beside it would not have helped. A change of members while serving would need joint quorums, and a model of them.
We chose a stop of a few seconds instead (V7). Stores with different lists ignore each other, and a stamp from a group of three doesn't count for V6. So the first quorum of four forms only once all six run with the new list, and each has merged from all.

## What is checked

The model has V1 to V6, where V3 is weaker than what was built: it forgets one voter's answers, and a store ends the whole call. It leaves out the gap between applying and fsync, S5, M4 and deletions. `model/growth.go` has V7, with a sitting, a merge and a call as one step each. It holds in 1.2 million states, and fails if lists may differ, a group may shrink, or a stamp from three counts. Tests on real stores cover V7 and moves between the two sizes.
The simulation runs the seeds on six stores too (`-stores 6`), where 3,000 of them lost nothing. It fails with V1 or V6 switched off. A scripted test in `store/quorum` fails without V3.

A fleet of 9 workers in three zones had 1,000 open tenants and 300 requests a second. Every node was killed and lost its witness, and one holder stayed off. Each case ran once, on a very busy machine, and none lost or doubled a row.

| Among the stores that came back | The longest wait |
|---|---|
| No old disk | 2.8 s |
| A store that only votes is on a copy from before 300 tenants slept | 2.3 s |
| A second holder is on such a copy | 6.9 s |

The last case can still leave a tenant waiting, if a file had reached only those two holders. It is never called missing.

An independent tester (a model) ran one cluster through the following, while 24 tenants committed, slept and woke, and checked each count. No answer was wrong.

- The group grew from three to six, and one holder then went back to its disk from before the growth.
- Every node was killed and lost its witness, twice. Each time a holder and a voter stayed off, and one store came back on an old disk: first a voter, and then a holder. A backup succeeded each time.
- A holder restarted while another was off. A backup then passed `backup check --pages`, and three tenants that were restored from it had every commit.

The same tester read the test that replaced `TestAListingSettlesNoHeadThatAStoreLostBetweenItsReads`. It follows the change to V4, and checks the order on which that rests.

## What six cost

Six workers, the stores and the load shared 12 cores and one disk. The two sizes ran in turn, three times each. There was no delay between zones, so this leaves out what a real network adds.

| | Three stores | Six stores |
|---|---|---|
| A lone wake with its first commit, p50 | 5.8, 4.2 and 4.8 ms | 6.5, 3.9 and 3.5 ms |
| The same, p99 of 300 | 16, 14 and 15 ms | 19, 20 and 30 ms |
| Wakes a second, with 256 at a time | 6,000, 6,600 and 6,900 | 3,800, 6,600 and 6,600 |
| All the stores' CPU for each of those | 0.36, 0.33 and 0.33 ms | 0.70, 0.48 and 0.50 ms |
| The longest wait after a worker with about 750 tenants is killed | Up to 0.2 s | Up to 0.1 s |
| The longest wait when a zone goes dark, in the fleet of 9 workers on shared cores | 2.5 and 2.0 s | 1.7 and 1.8 s |
| Its p99 | 650 and 570 ms | 720 ms both times |

So six take half as much CPU again or more, and lengthen the tail of wakes, probably because a call waits for three peers and not one. We didn't find out why the first run on six was slower.
Three stay the default: six need three more hosts, and list no files in the case above.
