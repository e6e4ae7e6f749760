# A query failed on cold tenants, since it ran without a partial index

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model), in the check of a fix. No release has it.

**How it showed.** After `upgrade finish`, a query gave "malformed JSON" for a row that an index `WHERE json_valid(j)` had always spared it.

**Cause.** A cold tenant is [read without its unchecked indexes](query-after-finish-wakes-cold-tenants.md), and only a lack of time or room sent the query on to a writer.

**Fix.** Any error of SQLite does, except an unknown name or bad syntax.

**Test.** `TestAQueryWakesATenantWithStaleIndexesOnlyIfItMust`.
