# One flipped bit in a head could raise the level

Status: fixed
Area: cluster
Severity: outage

A developer (a model) found it by reading every caller of `level.Saw`, after [two other false proofs](empty-change-raises-the-level.md). No release had it.

**Symptom.** In the middle of a roll, the cluster would rise to level 4 by itself, and every node of 0.5.0 would stop.

**Cause.** Version 7 of a tenant's settings has the form of version 6, and was taken as proof of level 4. One bit tells them apart, and a head in a bucket has no checksum.

**The fix.** Version 7 proves nothing, and needn't, since a worker writes it back alike at any level. `wire.Reader.VersionUpTo` now also gives 0 when it fails.
Two proofs are left: a whole list of revoked subjects before whole settings, and a change's author, which is always under a hash.

**The test** is `TestDamagedSettingsProveNoLevel`, which tries every value of every byte, and failed before.
