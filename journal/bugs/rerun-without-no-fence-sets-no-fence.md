# A restore that began with `--no-fence` set no fence when it was run again without it

Status: fixed
Area: backups
Severity: minor

**Found** by an independent tester (a model). The old cluster could still back up to the place afterwards.

**Cause** Only a first run fenced the place.

**Fix** Any run without the flag fences a place that has no fence, writes its hold, and says so.

**Test** `TestTheOldClusterListsWhatWasLeftOutOrHasDiverged`.
