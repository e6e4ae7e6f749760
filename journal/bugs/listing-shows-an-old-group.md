# Listings and queries across tenants answered from an old copy of a later group

Status: fixed
Area: storage
Severity: wrong

**Found** by an independent tester (a model), on 48 workers.

**How it showed** The second group of stores was put back to a copy beneath running workers. Until they had noticed, 22 listings succeeded, and `paddock query --all` answered from the copy. A backup reads heads in the same way.

**Cause** A listing was held only to the first group's landmark, and a read that found a head to none. But a query reads cold tenants straight from a listing's heads.

**Fix** On stores, every read of a head and every page of a listing now carries its group's landmark. That costs the store one more look-up.

**Test** `TestAGroupThatLacksACallsLandmarkChangesNothing`.
