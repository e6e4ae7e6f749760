# A prune by 0.4.0 empties the copies that were set aside, and later prunes fail

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), in 3 of 3 runs. A deleted tenant was set aside before `upgrade finish`, and release 0.4.0 then pruned the place. `backup list` still showed the copy, which couldn't be exported, and the next prune failed.
Release 0.4.0 by itself would have erased that tenant too. The false listing and the failing prune are new.

**Cause** Copies are set aside at any level. Release 0.4.0 doesn't know the folder `aside`, so it deletes their layers and files, and leaves the objects that name them. By reading, prunes fail until those age out or are deleted.

**Rejected, by reading** An emptied copy could count as pruned. But that can't be told from a lost object, after which a prune must erase nothing.

**Fix** Such a copy is now stored in the folder `restores`, in the form by which a restore holds its snapshot. Release 0.4.0 spares what those lead to, names them after a prune, and deletes each whole once it lapses, which is a day after the span that the place keeps.
So that release's `prune --keep-days 0` erases such a tenant only after you delete the object that it names.

**Test** `TestAnAsideIsAHoldToTheLastRelease`. By hand, with the program of 0.4.0 as the pruner, the copy couldn't be exported before the fix, and could after it.
