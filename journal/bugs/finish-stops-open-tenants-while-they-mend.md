# Finishing an upgrade stopped each tenant while its indexes were checked

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), before the [mend](../dialects.md) was released.

**How it showed.** Of 100 sound tenants with an index on `lower(email)`, 93 answered nothing for over 10 s. One of 249 MB took 38 s.

**Cause.** The level made them all stale at once, and stale content ran no SQL.

**Fix.** Requests wait two seconds for the check. After that they are served. The first fix served them as before the finish, and so [from wrong indexes too](unchecked-index-answers-during-mend.md).

**Test.** `TestSQLGoesOnDuringASurveyAndCannotStarveIt`.
