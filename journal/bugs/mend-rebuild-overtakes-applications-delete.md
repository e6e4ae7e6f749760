# A mend rebuilt a search index between an application's two calls

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** The application deleted a row, and then its words. The rebuild came between, so they were taken out twice, and later deletions got `SQLITE_CORRUPT`. No release has this.

**Cause.** [SQL goes on during a mend](unchecked-index-answers-during-mend.md), and the content took writes after [the proof](contentless-search-index-stays-wrong.md) that the index agreed with it.

**Fix.** Writes to the content wait too, once a mend has begun to change the tenant. If the content is a view, all writes do.

**Test.** `TestWhatARepairWouldSpoilOrFailWaitsForIt`.
