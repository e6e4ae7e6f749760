# An open tenant whose key's record was damaged kept committing

Status: fixed
Area: access
Severity: loss

A developer (a model) found it while reading the checks of master keys.

**Symptom.** Its key was in memory, so it confirmed commits that the cluster couldn't open after its next sleep.

**Cause.** A worker read a record again only after a change, and took any error then for an outage.

**The fix.** It also reads each open tenant's record every five minutes, and closes the tenant with `KEY_DENIED` if that is damaged. A wrapping that has changed with no new time is tried at the next check. A record that storage refuses, or can't reach, closes nobody.

We thought of storing the record again from memory, as for one that is lost. But a damaged head hides its lease, and may be a shred's.

**What it costs.** One read for each open encrypted tenant in five minutes. Until then the tenant commits, and only the keys' backup can open those commits.

**The test** is `TestAnOpenTenantClosesIfItsKeysRecordIsDamaged`.
