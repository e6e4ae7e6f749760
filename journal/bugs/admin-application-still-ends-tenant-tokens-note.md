# An application with the admin token ends the note of a tenant's token

Status: fixed
Area: sql
Severity: loss

An independent tester (a model) found it. A tool on `database/sql` turned keys off with a tenant's token, and its pool lost the stream. An application with the admin token connected and sent `ON`. The tool's `REPLACE` then cascaded.

**Cause** Such a note was stored as the operator's own, so [the first fix](admin-application-ends-tools-note.md) didn't cover it. We had thought the case too rare.

**The fix** It is stored under a party that no token has, so an operator ends it only with `/* for all clients */`. The format is the same. `TestNoKeyActsForAClientThatHasLostTheStreamWithItsKeysOff` shows it.

**This fix at first gave most named tokens another party than 0.4.0 stores,** so a tool that ran across an upgrade couldn't end its note. The same tester found that by reading. `TestANamedTokenHasThePartyThatReleasesHaveStored` shows it.
