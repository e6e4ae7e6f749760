# One damaged tenant stops every listing during a restore

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** A continuous backup has records after a tenant's checkpoint, and one of its files is missing. `tenant list`, `query --all`, `changes --all` and the new cluster's own backup all fail, until that tenant is given up.

**Cause** A listing makes such records into a checkpoint, so that it never shows an old head. It failed if that did.

**Fix** The listing shows that tenant as open, with the writer `(damaged)`. Every reader knows that an open tenant's head may be behind, and asks for the tenant itself, which fails alone.
Leaving it out would have made it absent, and a cold head would have let queries answer from the old checkpoint.

`TestABusyTenantThatIsDamagedStopsNoListing` shows it. In one longer run, a query gave that tenant's error after 29 s beside the others' rows, and a backup named it as missed after a minute.
