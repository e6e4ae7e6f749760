# `add --has` made tenants that it never named skip migrations

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant that was deleted during `add --has`, and one with a table `invoice_changelog` that hid behind twelve imports, counted a conversion to cents as applied.

**Cause.** The [first fix](unread-tools-table-reruns-migrations.md) applied the answer to any tenant that looked as if from elsewhere, at any later time.

**Fix.** The refusal names each kind of tenant, and `--has` is refused if there are several. It settles only imports and the tenants that it saw. An undelete holds an import that the answer has yet to settle. More tenants need a release of their own.

**Tests.** `TestHasSpeaksOnlyForTheTenantsThatItWasSeenToCover`.
