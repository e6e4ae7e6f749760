# Pruning deleted files that Paddock never wrote

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), in a directory that already had `files/` and `snapshots/`.

**Cause** Any old key beneath the three folders was taken for garbage.

**Fix** A prune deletes only keys of the exact forms that a run writes. Demanding an empty place was rejected: a mounted disk has `lost+found`, and it would do nothing for files that come later.

**Test** `TestPruningDeletesOnlyWhatARunWrote`, in `internal/backup`.
