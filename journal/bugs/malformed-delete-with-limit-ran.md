# A malformed DELETE with a LIMIT deleted rows

Status: fixed
Area: sql
Severity: loss

**Found** before its release by an independent tester (a model), who compared odd statements with a build of SQLite that has the clause. `DELETE FROM t WHERE a = 5 UNION SELECT 3 LIMIT 2` deleted
the row whose rowid was 3. A `GROUP BY`, or a join after `NOT INDEXED`, ran too.

**Cause** The text between the clauses went into a subquery, whose grammar allows more than a `DELETE`'s.

**Fix** A condition ends at those words, and the statement then keeps its syntax error. A hint has just its own words.

**Test** `TestALimitKeepsItsParametersAndFollowsTheSchema`.
