# A change of schema outlived its audit event

Status: fixed
Area: access
Severity: loss

**Found by** an independent reviewer (a model), before any release had it.

**How it showed.** With storage down, drop a table, and lose the writer's disk. A standby had the commit, and the audit log never got it. With storage up, the same held for about a second.

**Cause.** The event waited on one disk, and the commit on two.

**Fix.** A change's author says whether it changed the schema. A writer that takes over notes those as it replays the log, and records each with its txid.

| Option | Why not |
|---|---|
| Acknowledge the commit only once storage has the event | No schema could change while storage is down, and a commit that was never acknowledged can still survive |
| Record only what the audit log lacks | Each takeover would have to read that log |
| Put the definitions in the record | History would keep up to 8 KiB more for each, and the feed already shows the change |

**What is left.** After a takeover a change may be listed twice. A checkpoint takes the record out of the log, so one that comes in the second before the event's upload leaves it on one disk again for that long.

**Test.** `TestAChangeOfSchemaIsAuditedEvenIfItsWritersDiskIsLost`.
