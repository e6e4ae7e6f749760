# A few hundred tenants that waited kept a continuous backup from copying healthy ones

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). Beside 400 such tenants, a new one wasn't copied within 90 s.

**Cause** Each of their fetches held one of 96 slots for a minute, and then joined the same queue again.

**Fix** A first fetch waits 3 s for its head, and failed ones have slots of their own. Fetches that only settle a doubt take turns with those for known changes. The new tenant was copied after 4 s.

**Test** `TestTenantsThatKeepFailingHoldUpNoOther`.
