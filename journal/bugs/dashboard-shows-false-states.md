# The dashboard shows three false states

Status: open
Area: operations
Severity: minor

- Symptom: The dashboard drops a deleted group's tags, calls a name shredded whose later tenant can be undeleted, and says only "Not redundant" while tenants can't be reached
- Trigger: A group is deleted, a shredded name is used and deleted again, or a whole group of stores is down
- Remedy: Use `paddock tag list --group`, `paddock tenant deleted` and `paddock status`

**Found** in a trial of the dashboard by an independent tester (a model). With a `tenants` token, it and the command also show default limits where the cluster has `concurrent on`. None has been traced.
