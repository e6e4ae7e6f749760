# After `backup restore` under the same name, a resent request applied again

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model).

**Cause** The command sent only the tenant's content, as an import.

**Fix** It sends the keys before the file, as [an undelete](resend-after-undelete-applies-twice.md) passes them, so the tenant never exists without them. A worker of 0.6.0 refuses that upload, so use one that is upgraded.

**Test** `TestATenantThatIsBroughtBackRunsNoRequestAgain`.
