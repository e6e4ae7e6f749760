# A continuous backup that is behind drops a group's tag that storage has lost

Status: open
Area: backups
Severity: loss

- Symptom: The backup had a group's tag for some tenants, and after storage has gone back it has it for none, with no prune
- Trigger: One part of a continuous backup is off or behind from before the tag was made until storage goes back to an old copy
- Remedy: Run `paddock backup run` after you tag a group, which makes a snapshot. If storage has gone back, stop the followers and export the tag before you start the workers

**Found** by an independent tester (a model), while trying [the fix for followers that keep up](follower-drops-lost-group-tag.md).

**Cause** The tips are saved as a snapshot only if they all follow the lost tag, and the slowest part gives the time of the whole. So the part that did copy the tag replaces its tip.

**Why it is open** Both that saving and the prunes would have to judge each part by its own time and record. That hasn't been tried.
