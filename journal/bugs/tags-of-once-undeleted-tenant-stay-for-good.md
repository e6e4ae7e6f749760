# A tenant that was once undeleted keeps its earlier tags after its final deletion

Status: open
Area: tenants
Severity: leak

- Symptom: `TENANT@TAG` still gives the rows after the retention, and `paddock tenant deleted` shows the tenant with only its tags
- Trigger: A tenant with an own tag that has no end is deleted, undeleted, and deleted again
- Remedy: Delete the tag, or purge the name

**Found** by an independent tester (a model).

**Cause** An undelete marks the deleted tenant's record so that its tags stay, and nothing takes the mark off when the successor ends.

**Why it is open** The record doesn't say which tenant succeeded it, and that one may have another name. Ending its tags on a guess could destroy those of a tenant that is in use. A fix must store the successor in the record, and hasn't been tried.
