# A rotation said nothing of the keys that only their backup has

Status: fixed
Area: backups
Severity: loss

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** Storage goes back to before a tenant was made. After a later rotation the status no longer asks for the earlier master key, and destroying it makes that tenant's backups unreadable.

**Cause.** A rotation goes through the cluster's keys, and nothing compared the other way.

**The fix.** The backup reports such keys with their master keys, and the status and the group's summary name them.

**The test** is `TestARotationNamesTheKeysThatTwoLostStoresTookWithThem`.
