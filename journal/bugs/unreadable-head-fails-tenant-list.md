# On S3, one head that can't be read fails the list of all tenants

Status: fixed
Area: storage
Severity: refusal

**Found** by a developer (a model), by reading, while fixing [the same mistake in backups](one-unreadable-head-stops-all-backups.md). Another showed it.

**How it shows** S3 answers `InvalidObjectState` for one head. `paddock tenant list` then prints no tenant, and fails with "storage doesn't answer" and that tenant's name. By reading, `node remove` and `accept-loss --all` fail too.

**Cause** One failed read fails its whole page of the listing.

**Fix** The list shows such a name with the state `unreadable`, beside all the others.

**What still refuses** A list by `--group` fails and names the tenant, since only that head says which group it is in. The other two were [fixed later](one-unreadable-head-stops-feed-and-recovery.md).

**Test** `TestAHeadThatCantBeReadIsListedWithTheOthers`.
