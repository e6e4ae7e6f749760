# Slots that can go back

## The problem

A group of stores could be added, but never drained, removed or given less than an even share. A slot only ever moved to a newer group, and much rested on that: any two maps had an order,
a store could forget a slot for good, and each step of a move could be repeated by anyone at any time.

## Options

1. **Move only to newer groups, and retire a group by adding another.** No new rules, but a cluster could never shrink, and weights could only rise.
2. **A table of 4,096 targets in the map.** Simple, but the map goes with every page of a merge, and two histories of it can't be told apart.
3. **A list of changes, from which the targets follow.** Chosen. Each move of a slot has the number of the change that caused it, in place of the number of its group. Maps keep their order,
   and one at rest is a few bytes. A map with no change is written as before, so level 3 is untouched.

Weighted rendezvous hashing would have moved nearly every slot away from where the jump hash had put it.

## What the model found

We wrote down three rules for slots that return (M7 to M9), and `go run ./model -run return` refuted them twice.

- A store misses a slot's whole absence, and confirms a write under its old map. It then hears of a map from the middle, and forgets the slot, write and all.
  We had it read a quorum before it forgets, and the model held.
- It held only because a write was one step. In two, a store applies a call before the slot leaves, and its peer confirms it after the return. The peer may have missed the adoption, so a fenced publish could succeed.

One rule cures both, and the quorum read went again: stores agree only within one stay of the slot (M10).

The log of changes needed a mend too. A store may still have a file from the slot's last stay, so taking it again changes nothing, and a peer that had forgotten it would never hear of it. A mover now logs whatever it counts on.

## The seal

Under its seal a batch of 128 slots searched all the group's heads, and copied its own. That took 2.2 s at a million heads, and would have taken over 30 s at the target, which is past the promise.
A store now keeps its names by slot too, and a mover sizes each batch by what its first slot holds.

`go test ./internal/store -run xxx -bench Drain -benchtime Nx` drains a group that has half of N heads and files, while one tenant after another opens. One run each, on 12 quiet cores, with the disks in memory.

| N | The drain | The longest open |
|---|---|---|
| 40,000 | 2.8 s | 0.14 s |
| 400,000 | 34 s | 0.21 s |

With batches four times as large, on starved cores, it was 0.5 s at 100,000 and 2.8 s at a million. A seal of over 2 s brings in the other two movers, which only add to the work.

A batch has at least one slot, so the seal grows again beyond about 8 million tenants, or 100 million files. At the target a slot has 5,000 heads and 100,000 files.

## Searching slots

`TestSlotsMoveUnderLoadWhileStoresFail` had come to take 40% more CPU under the race detector, and we blamed the log of changes. A profile gave the log's writes and passes only about 3%.
The largest new cost was forgetting. After each change of the map, a store opened two iterators for every slot that had left, empty or not. A mover opened one for each slot that might yet come.
One iterator now finds the slots that have anything, and one seek passes a whole run of empty ones.

| Build | CPU-seconds of four runs, on two cores each |
|---|---|
| Before the log of changes | 54, 60, 66 and 86 |
| With the log, and weights | 74, 83, 83 and 84 |
| Now | 48, 56, 58 and 75 |

The three builds ran side by side. The 86 and the 75 are from one pair of cores, on which system time was always twice the others'. The test's slots are mostly empty, so a full store gains less.

## What is left

The first group can't be removed, since every node finds the cluster through it. Moves run as fast as they can, and yield to nothing.
