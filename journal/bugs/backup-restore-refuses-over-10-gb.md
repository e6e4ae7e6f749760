# backup restore refused a tenant of over 10 GB

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model), with a limit of 20 GB.

**Cause** An import was always bounded by the default limit.

**Fix** An import takes `max_bytes`, and the command gives the copy's size. The tenant's limit wouldn't do, since it may have been lowered since.

**Test** `TestMovingIn`, in `e2e`.
