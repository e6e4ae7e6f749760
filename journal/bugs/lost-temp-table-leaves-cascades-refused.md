# A connection that loses its temporary table leaves cascades refused

Status: fixed
Area: sql
Severity: outage

An independent tester (a model) found it, before any release had it. A connection of `@tursodatabase/serverless` had keys off and a temporary table when its tenant moved. It got `STREAM_EXPIRED`, sent `ON` and closed, but [its note](../keys-off.md) stayed.

**Cause** That error came with no baton, so the `ON` and the close were on a new stream.

**The fix** That client goes on after the error in any case. So while it has a note, it gets a baton with its PRAGMAs, and without the tables. `TestServerlessKeepsItsKeysOffWhenItLosesItsTemporaryTables` shows it.
[The Go client still leaves its note so](exit-with-keys-off-leaves-cascades-refused.md).
