# A prune by 0.4.0 empties the copies that were set aside, and later prunes fail

Status: open
Area: backups
Severity: loss

**Found** by an independent tester (a model), in 3 of 3 runs. A deleted tenant was set aside before `upgrade finish`, and release 0.4.0 then pruned the place. `backup list` still showed the copy, which couldn't be exported, and the next prune failed.
Release 0.4.0 by itself would have erased that tenant too. The false listing and the failing prune are new.

**Cause** Copies are set aside at any level. Release 0.4.0 doesn't know the folder `aside`, so it deletes their layers and files, and leaves the objects that name them. By reading, prunes fail until those age out or are deleted.

**Rejected, by reading** An emptied copy could count as pruned. But that can't be told from a lost object, after which a prune must erase nothing.

**Test** The expected failure [`old_prune_guts_asides_and_blocks_pruning.py`](../../openbugs/cases/old_prune_guts_asides_and_blocks_pruning.py) deletes the copy's layer by hand, in place of the old program. So it can't show a fix that keeps such copies safe from that program, which needs a test with 0.4.0 itself.
