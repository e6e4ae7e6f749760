# A resumed query mixed two versions of a migration

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Resumed after a rollback and an amendment, it gave 7000 and 700 for tenants with the same amount.

**Cause.** A query knew only how many migrations there were when it began.

**Fix.** The plan counts each migration's amendments, and a query and its position carry their sum. A tenant gets `WRONG_SCHEMA` if that has changed, also in a query that was never interrupted, or a fix. They are counted only from level 3, since 0.4.0 can't read such a position.

**Tests.** `TestAQueryDoesNotGoOnAcrossAnAmendment`.
