# Old copies of quiet workers passed for current, and a tenant lost every commit since its checkpoint

Status: fixed
Area: replication
Severity: loss

An independent tester (a model) read what moves [a log's note](recent-copies-lose-commits.md), and tried it in a cluster whose writes had stopped. It copied the three workers' disks, and stopped one worker,
which handed the tenant over. A minute later the other two booted from their copies. The tenant served 0 of its 50 rows, although all three disks had them, and the status said that all was well.

Only a new record moved the note. A change of lease adopts the records with a mark alone, so the copies still reached their notes. They lacked the new replicas, whose ids were in the series
that they ended with, and so they reported those as empty and not as lost. In a variant no lease changed: minute-old copies of idle workers lost one commit that was made just before they stopped.

The simulation missed both. Its notes followed every fsync, unlike the real ones, and its clients never rested.

## The fix

| What moves the note | |
|---|---|
| Each change of a replica too | It ends the first case. In the second, a copy of any age still passes |
| Every entry, of which an idle worker writes one in 10 s | Copies of up to 15 s pass, and the guarantees say about 5 |
| A new entry before each note, while the worker has replicas | The same 15 s, for a worker that had none when it was copied |
| **A new entry before each note** | Chosen. No copy from before the last note reaches it, whatever the worker did or didn't do |

`Replicator.Grow` writes a series entry, which every release reads, and returns the log's end once that is on disk. So a note is still never ahead of the disk, and no power cut raises the alarm.
Nothing sorts entries into those that count and those that don't any more.

**Cost.** An idle worker now makes an fsync and two small writes to storage every 5 s, its note and its mark, as a busy one did. Wakes add none, however many there are.

A note still leaves out its last 5 s, and a change of lease within them would have lost as much. [A floor in the head](../floors.md) ends that.

## The tests

`go run ./model -trace -run ^note/` loses a commit with the old rule and with the first option above. `TestCopiesOfQuietWorkersLoseNothingUnnoticed` has a move, a crash and a late commit
in the simulation, which loses a commit with `t2-idle` off. `TestEachNoteIsBeyondEveryEarlierCopyOfAQuietLogAndOnDisk` holds the real log to the rule.
