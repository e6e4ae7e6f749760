# A record with no change raised the level

Status: fixed
Area: cluster
Severity: outage

A developer (a model) met it in a roll from 0.5.0 under faults. No release had it.

**Symptom.** Half way through the roll the cluster rose to level 4 by itself, and every node of 0.5.0 refused to run.

**Cause.** A takeover asks for the time of the first record after the checkpoint, and a record may change no page. `wire.Reader.VersionUpTo` gives the latest version when it fails,
so the reader of a change took that empty one for a signed change, which proves level 4.

**The fix.** Only a header that was read whole, and has an author, proves the level.

**The test** is `TestAChangeThatCannotBeReadProvesNoLevel`, which failed before.
