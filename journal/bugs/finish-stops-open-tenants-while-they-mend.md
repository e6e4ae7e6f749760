# Finishing an upgrade stopped each tenant while its indexes were checked

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), before the [mend](../dialects.md) was released.

**How it showed.** Of 100 sound tenants with an index on `lower(email)`, 93 answered nothing for over 10 s. One of 249 MB took 38 s.

**Cause.** The level made them all stale at once, and stale content ran no SQL.

**Fix.** Requests wait two seconds for the check. After that, content that 0.4.0 wrote last is served as before the finish, until the check ends or finds something wrong. So a large tenant with a wrong index goes on answering from it until the check is over. Content that an earlier release wrote last still waits for the whole check.

**Test.** `TestSQLGoesOnDuringASurveyAndCannotStarveIt`.
