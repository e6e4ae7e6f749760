# After an upgrade, a query wakes a cold tenant that a mend must change

Status: open
Area: sql
Severity: minor

- Symptom: A query across tenants wakes cold ones, once after an upgrade
- Trigger: A value will read otherwise, or it needs an index that is wrong or slow to check
- Remedy: Nothing is needed

It is what is left of [an earlier bug](query-after-finish-wakes-cold-tenants.md). No answer is wrong, and each tenant is woken once.

A query across tenants wakes a cold one if its [mend](../dialects.md) would change how a default reads. It also does if it needs an index, and one is wrong or their check takes over 2 s.

**What we tried** A developer (a model) made the mend run on the stored pages, with no writer. That keeps sound tenants cold. It ends at the mend's first change, since only a writer can commit that.

**Why it stays open** To go on in a private copy, every query would rebuild the index again, which may be as large as the tenant. A check that outlasts a query would never end, where a writer's goes on after the request.
And the reading of a default may rest on the cluster's past, so an answer that was given before it is committed could later be contradicted.
