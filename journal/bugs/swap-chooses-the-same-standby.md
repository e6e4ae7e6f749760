# A writer swapped a standby for itself, again and again

Status: fixed
Area: replication
Severity: minor

A property test found it with a random seed, and a reviewer (a model) traced it. It wasn't tried on real processes.

**Cause.** A swap relieves a standby that has too many tenants beside all who could take its place. But the choice of the next compared it [only with its own zone](../buddies.md#measured), and so could take it again.
Each round cost the tenant a new lease, until the counts changed. It needs a choice of zones for the last standby: four zones, or three with `--standbys 1`. Racks count as zones if there is only one.

**Options.** The swap could compare within the zone too, but then no standby would move to a new zone. Or it could ask whom this tenant would get, but a writer works out the gain once for all tenants with the same standbys.

**Fix.** A tenant's last standby is compared with all zones. With two standbys in two or three zones, all its candidates are in one zone, so nothing changes there.

**Test.** `TestASwapDoesNotChooseTheStandbyThatItRelieves`, whose two cases failed before. `TestRegroupingEndsWithStandbysThatSurviveAnyZone` passed 200,000 draws.
