# An export at a txid kept a short list, so its import took a migration twice

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer of the code (a model), who then ran it.

**How it showed.** The import of such a file wasn't held, and had 50,000 for 500.

**Cause.** An export mended the list in the present database, and then copied an earlier commit.

**Fix.** The list is mended in the copy: SQLite runs on the snapshot, and its few changed pages are laid over the stream. So an export no longer writes or takes the write turn, which also ends a race with the tenant's own SQL. See [the count of migrations](../levels.md).

**Tests.** `TestAnExportMendsItsListAndLeavesTheTenantAlone`, `TestTheListOfACopySaysWhatTheCountDoes`.
