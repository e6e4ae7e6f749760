# A deleted tenant whose record fails its checksum can't be purged

Status: open
Area: storage
Severity: refusal

- Symptom: A purge, a creation or a restore under that name says that storage doesn't answer. The status names the record, and `paddock tenant deleted` leaves it out
- Trigger: The object `heads/.deleted.NAME.N` in the bucket is damaged
- Remedy: Put back a sound copy of that object. To give the tenant up instead, delete the object, and then create and purge the name

**Found** by an independent tester (a model).

**Cause** Every call about a head that fails its checksum is refused, since its lease number is in doubt too. So no purge can end the record.

**What is fixed** The record no longer fails `paddock tenant deleted` for all tenants, or a prune. `TestADamagedHeadStopsNoPurgePruneOrListingThatCanDoWithoutIt` shows the first.

**Why the rest is open** Storage would need a call that replaces an unreadable head, with a rule for the leases that it may have promised. That hasn't been tried.
