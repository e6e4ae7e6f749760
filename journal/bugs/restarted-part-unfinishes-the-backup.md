# The status gave a lag for a continuous backup that couldn't be restored

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). One of two parts was restarted during the other's first copy.

**Cause** It inherited the earliest time of all parts, which was none, while the cluster kept its later mark.

**Fix** A part inherits the time of its own share, and the cluster takes each report as it is.

**Test** `TestARestartedPartKeepsTheTimeOfItsOwnShare`.
