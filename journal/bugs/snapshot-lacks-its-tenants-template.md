# A snapshot that lacked a tenant's template succeeded, and passed its check

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). Storage had lost the template's head, and the tenant couldn't be exported.

**Cause** A run copied the templates that storage listed, and never asked which its tenants needed.

**Fix** A tenant's template is copied before it is judged, and must have the id that the tenant names. A later template of the same name never replaces it.

**Test** `TestATenantIsNotCalledWholeWithoutItsTemplate`.
