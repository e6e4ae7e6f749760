# After a restore from a continuous backup, expiry deleted a file that the tenant needed

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), with a short retention.

**How it showed.** A tenant made 2 MiB of small commits and then a large one, and was restored. When its history next expired, every query got "no such file in storage", for good.

**Cause.** `Fold` made a checkpoint for each 2 MiB of the backup's records, under a new lease. A later record named an image that the old lease had uploaded, which isn't built on that checkpoint.
A sweep deletes the files that sort before the oldest checkpoint and that it doesn't use, so it took the live one. A failover's replay knew that rule, and `Fold` didn't.

**Fix.** Both now ask `Log.LastUploaded`, and make no checkpoint before that record. For tenants that 0.4.0 has restored, a sweep always spares what the latest checkpoint names.
Before it deletes a file of an earlier lease, it also reads the checkpoints and changes that the oldest checkpoint's lease wrote next, and spares what they name.

Reading the whole history at each sweep would have been simpler, but a hot tenant has about 75,000 checkpoints in a week. Only a restore breaks the order, and it writes its checkpoints in a row,
so the sweep reads up to 64. A longer restore needed [another fix](sweep-misses-late-files-of-long-restore.md).

**Cost.** A restore reads a tenant's records twice, and holds those before its last large commit in memory. A sweep reads one more catalog, or some dozens.

**Test.** `TestARestoredTenantOutlivesEveryExpiry`, which also cuts the records where 0.4.0 did. Its first version failed for a wrong reason: it folded with two caches, whose files' numbers don't rise together.
