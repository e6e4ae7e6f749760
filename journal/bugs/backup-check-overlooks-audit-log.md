# A backup that has lost part of its audit log passes its check

Status: fixed
Area: backups
Severity: minor

**Found** by a developer (a model), as what [another fix](lost-audit-bundle-goes-unnoticed.md) left. Another showed it.

**Cause** `backup check` reads only what a snapshot names, and the audit log is no part of one. `backup audit` does report the loss, and a running follower mends it.

**Fix** Without `--snapshot`, the check also reads each hour of the audit log, and fails if one lacks files. That takes as long as `backup audit` over all hours. Neither command can notice the loss of an hour's last bundle, since only later bundles count the earlier ones.

**Test** `TestACheckFindsALostBundleOfTheAuditLog`.
