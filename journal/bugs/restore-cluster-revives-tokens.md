# `restore-cluster` brings back tokens that were revoked since the snapshot

Status: fixed
Area: access
Severity: leak

Developers (models) saw it while designing [backups](../backups.md).

A revocation after the snapshot is in nothing that a restore reads, so the restored cluster took those tokens again.

## The fix

A restore drops the snapshot's keys and named tokens. `--keep-tokens` keeps the keys, and so the tenants' and monitors' tokens. Named tokens are few and can do much, so they always end.

The cost: by default every application needs a new token after a restore.

`TestARestoredClusterTakesOnlyTheTokensThatItWasToldToKeep` shows it.
