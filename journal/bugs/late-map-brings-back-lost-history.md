# A mover's late publish of the map undoes the first group's return to a copy, and new commits are lost

Status: fixed
Area: storage
Severity: loss

Found by a developer (a model), as one failure of `TestNoSlotMovesIntoAHistoryThatWasGivenUp` in five runs of the package under load. Another found the cause, and the rest by reading.
It is what was left of [an earlier bug](readded-group-brings-back-lost-history.md).

**Promise** No acknowledged commit is lost, beyond those since the copy.

**How it showed** After the first group had gone back, a tenant had lease 9, which had been given up, in place of the acknowledged lease 2. No mover had said that its group was ahead.

**Cause** A publish is fenced only by its lease number, and one from before a roll-back has a higher number than any in the copy. A mover's last publish of the map can be read before it is confirmed.
If the first group stops just then, the mover repeats it for 30 s. The copy takes it, and so points its tenants at the second group's heads. The maps then agree, and nothing is refused.

The test was right. It passed 120 more runs under load, but with that one reply lost and the retry held back, it failed in the same way at once. The log of the first failure fits this, and the second way below; it can't tell them apart.

There were five more ways of the kind. Each was forced in a test on real stores in one process. None was run on separate processes.

| | What happened | What an operator needed, besides putting back the first group alone during a move |
|---|---|---|
| 1 | The publish above | To do it within 30 s. To lose new commits too, a mover that is cut off or stalled until they are made |
| 2 | A mover settled a map that it had read before the roll-back | A mover that is paused across it, for any time |
| 3 | A mover read the other groups' copies before it claimed the map, and trusted them afterwards | Likewise |
| 4 | A later group took any map of a higher lease, even over a copy that was ahead | A store that is behind its group, a late call, or the consent in 5 |
| 5 | A third group took slots that the group ahead serves. That one then passed for an old copy, and stopped. By the code, `accept-loss --stores` then led to 4 | Only to add a group |
| 6 | The new group noted a file's deletion before the seal. The copy had the file again, the maps agreed, and the move left it behind | A copy from the same batch, which lasts for as long as a move is stuck |

**The fix** is rule M4, in `internal/store/rollback.go`, and `model/rollback.go` checks its first three parts.

- A publish of the map names its claimant. A store takes it only if its present start granted that claim, or if it has that very head. A roll-back restarts every store, so this ends 1 and 2. The field was in the message already, and 0.2.0 ignores it.
- The copies are read after the claim (3).
- A later group takes no map that doesn't cover its own (4).
- A batch doesn't pass over a group that says it serves it (5).
- Deletions are copied only under the seal, which the new group's map records first (6).

**Rejected** Not repeating the publish leaves the paused mover. Holding it to the head that it was made from passes a copy with the same map.
For 6, refusing a file that the new group has marked costs no time, but an unconfirmed deletion on a store that is then lost could keep slots sealed for good.

**Cost** One more read at a later group for each map that it is given, and one for each group that a batch passes over, which may wait 2 s for a silent one. The fix also [stalled a move at a full store](full-store-stalls-move.md), and [kept purged files in a batch that is stuck](purge-misses-waiting-batch.md).
The seal lasts longer by the batch's deletions of the last hour. With 30,000 of them, which is a million in the old group, it went from 0.1 s to 0.7 s at ten for each tenant. Sent one by one, as at one for each tenant, they took 4 to 5 s. That was on four cores and a shared disk.
A commit does nothing more.

**Tests** In `internal/store/rollback_test.go`, one for each row, and each failed before the fix. `TestABoundPublishNeedsItsClaimOrItsVeryHead` has the store's rule.

**Not covered** These were read, and not run.

- Stores that come back with their memory, from a snapshot of a running machine, are no new start. Those on 0.2.0 don't apply the rule.
- If the group that is ahead is silent while a third takes its slots, it still stops as an old copy. It then refuses the operator's consent too, and waits for the first group's latest directories.
- A claim that was sent to two stores could be answered from before the roll-back and granted after it. The mover would have to stall with the first answer unread, and connect anew before reading it.
