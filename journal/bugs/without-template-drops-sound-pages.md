# Giving up a template took its sound pages from the tenants that the restore kept

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). One byte of the template was damaged, and a tenant had committed in the new cluster. After `--without`, every page that it shared got 503.

**Cause** A template counted as in use only once one of its pages had been read.

**Fix** A tenant's template is adopted before the tenant, which costs each worker two calls to storage for each template. A kept file that was cut short now keeps what is left of it too.

**Test** `TestATenantThatWasAskedForKeepsWhatIsLeftOfItsTemplate`.
