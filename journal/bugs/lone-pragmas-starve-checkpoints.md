# Lone PRAGMAs kept a tenant's checkpoint from finishing

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), before any release had it. While a client sent `PRAGMA foreign_keys=OFF` and `ON` at least once in each upload, the checkpoint began again without end. Meanwhile the log grows, and a backup waits.

**Cause** An upload repeats until the settings have stood still, since the head must have those of its txid. Only operators and migrations used to change them. [Notes](../closing-streams.md) let any client do so.

**Fix** The upload ignores a change of the notes, and takes the latest. That is safe, because the log's later records replace the settings whole, and a record that is lost belongs to a request in doubt.
Making the PRAGMA wait for the checkpoint, as an operator's change does, would stall it whenever storage is slow.

**Test** `TestLonePragmasThatKeepComingHoldUpNoCheckpoint` in `internal/worker/tenant`.
