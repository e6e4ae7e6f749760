# A continuous backup copied a tenant that it couldn't finish again every 30 s

Status: fixed
Area: backups
Severity: outage

**Found by** an independent tester (a model), with one lost file in storage.

**How it showed.** The place grew by the tenant's size at each try, until the daily prune. A damaged file of a tenant's history was stored again as often.

**Cause.** Each try forgot what the one before had stored.

**Fix.** A retry first judges the tenant with those leftovers. Only if that passes does it copy the tenant afresh, since a prune may take leftovers at any moment. Holding the horizon back for them would have blocked every erasure. A file that is fetched again isn't stored if the place has the same bytes. The cost is a second copy of what a failed try had stored. Each run without a follower still stores such a tenant once.

**Test.** `TestATenantThatKeepsFailingDoesNotFillThePlace`.
