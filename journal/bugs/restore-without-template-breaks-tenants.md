# A restore without a template counts its tenants as restored, and backups of them succeed

Status: fixed
Area: backups
Severity: loss

Found by an independent tester (a model), from a lead. It came with `--without`. Before, such a restore never finished.

**Promise** "A run that exits 0 has a snapshot that restores", and a name that can't be restored "is named" (docs/operating/backups.md).

**Steps**

1. Back up a template and a tenant that was made from it. The place loses the template's file.
2. `restore-cluster` names only the template, and advises `--without`. Run it with `--without .template.ledger`.

It exits 0 with "Restored 1 tenants". Every query of that tenant gets 503, "storage is unavailable", while the status says that all is well.
`backup run` of the new cluster exits 0 too, and only `backup check` finds that its snapshot lacks the template's file. A new template of that name mends nothing. Every run.

**Control** With the template's file in place, the tenant answers.

**Cause** `Restore` (internal/backup/restore.go) publishes each tenant whether or not the template whose pages it shares was restored.

**A right result** The tenants that need a missing template are named, and are left out with it.

**Fix** A tenant whose template has failed is named and not restored. If the template is given up, its tenants go with it, and the command lists them.

**Test** `TestATenantIsNotRestoredWithoutItsTemplate`, which fails without either half of the fix.
