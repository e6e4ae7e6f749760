# `release --has` also vouches for a later migration that was rolled back

Status: open
Area: migrations
Severity: wrong

An independent tester (a model) found it. Two migrations were rolled back. The first was amended and resumed, and a fork was mended and released with `--has` of that one. The second was amended only afterwards.
The restored tenants took its new version, and the fork kept the bad one and took writes.

**Cause** `Plan.vouched` takes a later step that was resumed unchanged as sound.

**What we tried** Our first version vouched only for the steps that were named. That [held the fork again](released-tenant-is-held-again-by-later-amendment.md) at any later amendment, however harmless. We haven't tried telling the two apart by whether other tenants are still held for the rollback.

**Test** The case of this name in `openbugs`.
