# A purge leaves a deleted tenant's files once the bucket has lost its record

Status: open
Area: storage
Severity: leak

- Symptom: The tenant's files stay in the bucket after the retention and after a purge. The status says nothing, and `paddock tenant deleted` leaves the tenant out
- Trigger: The bucket loses the object `heads/.deleted.NAME.N`
- Remedy: Put that object back, and then purge the name. If the tenant was encrypted, a shred makes its files unreadable

**Found** by a developer (a model). It is the price of [keeping those files](lost-record-lets-new-tenant-erase-kept-files.md), and was so before if the name already had another tenant.

**Cause** Only the record leads a purge or the janitor to a deleted tenant's files.

**Why it is open** A purge would have to find the files that no head owns, and ask for consent to erase tags that it can't name. That hasn't been tried.
