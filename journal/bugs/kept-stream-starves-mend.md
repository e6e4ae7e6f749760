# After an upgrade, one stream that kept writing locked all others out

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), before the [mend](../dialects.md) was released.

**How it showed.** A job with a temporary table committed five times a second across `upgrade finish`. Every other request got 503 until it stopped.

**Cause.** Its stream was spared, and each of its commits made the mend begin again.

**Fix.** Only a change of the schema, or a restore, does that now, since this SQLite keeps a sound index sound. After three of those, no stream is spared.

**Test.** `TestSQLGoesOnDuringASurveyAndCannotStarveIt`.
