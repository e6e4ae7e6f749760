# What an old disk can hide

Two limits in [the guarantees](../docs/internals/promises.md) look like bugs. Both arguments were checked against the rules and the model, and both hold.
They rest on one fact: a recent copy of a worker's directory is, byte for byte, what a power cut at that moment would have left.

## Two members restored from recent copies lose commits unnoticed

| Run | What happens | What must follow |
|---|---|---|
| A | Two members fsync a commit, and the client gets 200. The third hasn't got it yet. Both are restored from copies made just before it | The tenant must wait |
| B | The power fails just before that commit | The tenant must be served |

Afterwards the three disks and storage are the same in both runs, so any rule does the same in both. `go run ./model -trace -run two-old-disks`:

```
 1. worker 2 claims the next lease and gets head (1,0)
 2. lease 1 writes txid 1
 3. worker 0 fsyncs and acknowledges txid 1 of lease 1
 4. worker 1 takes txid 1 of lease 1
 5. worker 1 fsyncs and acknowledges txid 1 of lease 1
 6. worker 0 restarts with an old disk, as of lease 1, txid 0
 7. lease 2 fences worker 0, whose log ends at txid 0
 8. worker 1 restarts with an old disk, as of lease 1, txid 0
 9. lease 2 fences worker 1, whose log ends at txid 0
10. lease 2 chooses the log up to txid 0 and attaches workers 100
11. lease 2 sends its head
12. a publish of head (2,0) succeeds
13. lease 2 serves
```

Only what the third member lacks is lost, since a takeover must hear from it (T2). That is all since the copies if there is no third, or if it is lost or restored too.

| Way out | Price |
|---|---|
| Wait for all three members at each commit | A paused standby holds up every commit. Three restored disks still lose it |
| Note each commit in storage before its answer | Every commit waits for storage, and stops while that is down |
| Each worker notes in storage, every few seconds, how far its log is | It would notice a copy older than that, but never the last seconds, nor any while storage is down. It narrows the limit, and [has since been built](bugs/recent-copies-lose-commits.md) |

## A tenant waits when its writer is gone and a standby has restarted

Two of three members run, on their own disks, and nearly always have every commit. But they can't know that.

| Run | What happens | What must follow |
|---|---|---|
| A | The writer and one standby fsync a commit, and the client gets 200. The writer falls silent, and that standby restarts on a copy from just before it | The tenant must wait |
| B | There was no such commit. The writer falls silent, and the standby restarts on its own disk | Users would like it served |

The two standbys and storage are the same in both runs. Run A has one bad disk, which the guarantees cover. `go run ./model -trace -run one-restarted` serves it, and loses the commit:

```
 1. worker 0 claims the next lease and gets head (1,0)
 2. lease 1 writes txid 1
 3. worker 1 takes txid 1 of lease 1
 4. worker 1 fsyncs and acknowledges txid 1 of lease 1
 5. lease 2 fences worker 2, whose log ends at txid 0
 6. worker 1 restarts with an old disk, as of lease 1, txid 0
 7. lease 2 fences worker 1, whose log ends at txid 0
 8. lease 2 chooses the log up to txid 0 and attaches workers 001
 9. lease 2 sends its head
10. a publish of head (2,0) succeeds
11. lease 2 serves
```

The shortest trace has worker 0 take over without hearing from its own replica, which comes to the same as its silence. Its fsync of txid 1 has no step, since the model takes a replica that no
takeover will read to acknowledge all it can. A log whose last entries are damaged is such an old disk too, so run A needs no operator's mistake.

The first two ways out above would end this wait, at the same price. So T2 stays after a power cut. After a crash or a clean stop, [a proof](overlapping-failures.md) now ends the wait. The operator, who can know that the writer is gone for good, ends the wait with `paddock node remove`.

## Review

An independent tester (a model) checked both arguments, and ran both of the model's cases. They hold, within three limits.

- "Byte for byte" is true of a volume's snapshot. A copy of the files has new inodes, which a worker could notice. That would narrow the first limit, and not end it.
- The second argument needs a standby that crashed. One that stops cleanly could note where each replica ends. A restarted replica takes no more records, so any copy with that note is whole. It would seldom help, since a clean stop hands over first.
- Only damage to a log's last entries looks like a power cut. Damage with a later write after it can be told from one. To treat it alike [lost commits](bugs/damage-before-a-record-loses-it.md), so such a member now counts as lost.
