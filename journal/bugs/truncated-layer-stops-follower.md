# A layer that was cut short in a bucket kept the continuous backup from starting

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). The follower exited with S3's 416.

**Cause** A short read counted as damage only in a directory.

**Fix** It does in a bucket too, so the follower copies again what it has lost.

**Test** `TestOnARealServer`, in the part about an object that is cut short.
