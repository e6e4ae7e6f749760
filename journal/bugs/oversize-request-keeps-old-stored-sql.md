# After a request that was too large, an id of stored SQL ran its earlier text

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), who was trying to break [the fix for a refused `store_sql`](refused-store-sql-runs-old-text.md). No release had it.

**Cause** Only a request that could be read marked the baton as spoilt.

**Fix** One that couldn't leaves a sign of its own. The stream then ends with its transaction if it has stored SQL, or anything that only the writer holds. Other streams go on.

**Test** `TestARequestThatWasNotReadMayHaveChangedTheStoredSQL`.
