# A backup that has lost part of its audit log passes its check

Status: open
Area: backups
Severity: minor

**Found** by a developer (a model), as what [another fix](lost-audit-bundle-goes-unnoticed.md) left. Another showed it.

**Cause** `backup check` reads only what a snapshot names, and the audit log is no part of one. `backup audit` does report the loss, and a running follower mends it. No fix was tried.

**Test** The expected failure [`backup_check_overlooks_audit_log.py`](../../openbugs/cases/backup_check_overlooks_audit_log.py) shows it.
