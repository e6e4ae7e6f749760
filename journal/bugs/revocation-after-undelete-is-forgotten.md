# A revocation after an undelete was undone by an old copy of storage

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model), in a second check of [the endings of tokens](../endings.md).

**How it showed.** After the copy, a tenant was deleted, undeleted and had its tokens revoked. On the copy its first token wrote, even after `accept-loss --all`.

**Cause.** An undelete gives a new id, and an ending covered only its own.

**Fix.** It also covers tenants of that name that were born under an earlier lease. A tenant that was only deleted still comes back with the copy, tokens and all, and the manual now says so.

**Cost.** A tenant that is created on the copy, under a lower lease than a lost namesake, may have its tokens revoked once by a later `accept-loss --all`.

**Test.** `TestATenantsEndingCoversEarlierNamesakesAndNoLaterOne`.
