# After an accepted loss of stores, the status overlooked tenants that had lost their template

Status: fixed
Area: operations
Severity: wrong

**Found** by an independent tester (a model). The tenants of another group got 503, and the status said that all was well.

**Cause** The inspection looked only at the templates that storage still listed.

**Fix** It also asks whether each tenant's template exists with that id, and names the tenant if it still shares any pages. That costs one more read for each tenant.

**Test** `TestATenantWhoseTemplateIsLostIsNamedAfterAnAcceptedLoss`.
