# `release --has` also vouches for a later migration that was rolled back

Status: fixed
Area: migrations
Severity: wrong

An independent tester (a model) found it. Two migrations were rolled back. The first was amended and resumed, and a fork was mended and released with `--has` of that one. The second was amended only afterwards.
The restored tenants took its new version, and the fork kept the bad one and took writes.

**Cause** `Plan.vouched` takes a later step that was resumed unchanged as sound.

**Fix** A release speaks only for the migrations up to the one that it names. Paddock can't tell a late amendment for the rollback from a harmless one, so it holds the tenant.

**Cost** A harmless amendment [holds such a fork again](released-tenant-is-held-again-by-later-amendment.md), unless its release named the later migration too.

**Test** `TestAReleaseVouchesOnlyForTheStepsThatItNames`.
