# A tenant that can't be opened can be neither deleted nor purged

Status: fixed
Area: tenants
Severity: refusal

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.
- A delete ends tokens and frees the name at once. A later namesake gets nothing of it.

## How it showed

The bucket loses the file of a cold tenant's latest checkpoint. Purge, delete and purge again each get 503: "no writer could take the request in time: open acme: ... no such file in storage". Its other 12 MB stay in the bucket, and creating the name gets 409. So it can't be erased, or restored from a backup under its own name. Seen in 3 of 3 runs. In the control nothing is lost, and the purge works.

## Cause

Every operation goes through `wake`, which opens the tenant's data (internal/worker/tenant/serve.go). A purge needs only the lease (tenant/admin.go).

## A right result

A purge works without reading the tenant's files, and frees the name.

## Of the same kind

From the code: revoking such a tenant's tokens takes the same path.

## The fix

A purge takes the lease and opens nothing (`internal/worker/tenant/delete.go`). A delete that can't make its last checkpoint keeps the head's, if that has every commit.
So the tenant can still be undeleted, should its files return. It costs nothing.

If the log has later commits that the damage keeps from being stored, a delete gets 409 and says to purge: it promises to keep every acknowledged commit, and can't.

Revoking at first still got 503, which left a leaked token to work again once the files were back. It now publishes the same content with a new epoch (`internal/worker/tenant/revoke.go`).
It adds a record only if the log has later settings: one in every case would have made a later delete get 409. It has no receipt, so a second attempt revokes again.
If a checkpoint of the tenant may have been published unheard, it still gets 503, since no head may go back. `TestADamagedTenantsTokensCanBeRevoked` shows it.

`TestADamagedTenantCanBeDeletedOrPurged` and `TestOnlyAPurgeGivesUpCommitsThatADamagedTenantCannotStore` show it.
