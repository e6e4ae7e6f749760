# The status forgets a dead backup once another starts in a new place

Status: open
Area: backups
Severity: wrong

**Found** by a developer (a model), as the price of [a rule](../backup-keeps-what-it-had.md#which-places-count). Another showed it: with one place 23 s behind and its follower dead, the status gave a lag of 1 s.

**Cause** The cluster can't tell a backup that has moved from one that died before a second began, and takes it for a move. No fix was tried. One would have the operator say when a place is given up.

**Test** The expected failure [`new_place_hides_silent_backup.py`](../../openbugs/cases/new_place_hides_silent_backup.py) shows it.
