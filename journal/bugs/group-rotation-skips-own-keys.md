# A group's rotation left keys under the earlier master key, and didn't say so

Status: fixed
Area: operations
Severity: loss

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** An operator tries encryption on one tenant with `tenant key set`, and then encrypts its group under the same master key. Or `backup restore` puts an encrypted tenant in a plain group.
After a rotation the status no longer asks for the earlier master key. Destroying that loses those tenants, in all backups too.

**Cause.** Such keys are marked as having a master key of their own, and the rotation passed over all of those.

**The fix.** The group's order keeps its earlier master keys until no key needs them. The rotation takes the group's own tenants along, and the status names those of other groups.
Moving those too would be a guess, and could take a tenant out of its customer's control. If the master key stays the same, they are only wrapped with its latest version.

**The test** is `TestAGroupsRotationCoversOrNamesEveryKeyUnderItsEarlierMasterKey`, which failed before.
