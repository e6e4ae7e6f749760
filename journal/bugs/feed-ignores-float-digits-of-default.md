# A feed gives an added column 17 digits where its tenant has 15

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model).

A tenant with 15 digits ran `ADD share TEXT DEFAULT 0.3333333333333333`. `SELECT` gave its older rows `'0.333333333333333'`, and the feed `'0.33333333333333332'`.

**Cause** The feed computed defaults in an empty database, which has 17 digits, and remembered them for all tenants.

**Fix** The empty database has the tenant's digits, and so has [the cache's key](neighbours-old-file-makes-feed-delete-rows.md).

**Test** `TestADefaultHasItsTenantsDigits`.
