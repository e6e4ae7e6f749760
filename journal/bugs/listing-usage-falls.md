# A listing's usage fell

Status: fixed
Area: tenants
Severity: wrong

**Found** once by the verifier, as a tenant changed writer, and documented in place of a fix. An independent tester (a model) then made it repeat, by cutting a writer and one store from the other two.

**Cause** A listing merged two stores' rows, and reported the later head even if only one had it. The next listing, or the next claim, could miss it.

**Fix** `List` now says how far each head is from settled. It publishes again one that only one store has. If a later claim refuses that, the caller settles a cold head by a claim, and waits up to 2 s for an open tenant's takeover. After that, the listing fails if the stores still disagree.

If they agree, the head is shown. Failing there too was rejected: a tenant that waits for lost members has a later claim for good, and would stop every listing and backup in a disaster. That leaves a narrow case, not seen: a claim misses the head, the head then spreads to a second store, and that same claim publishes over 2 s later.

A listing now writes to storage where the stores differ, and can take 2 s longer in a failover.

**Test** `TestAListingShowsNoHeadThatAClaimHasMissed` and `TestAListingSettlesAHeadOrSaysThatItCannot`.
