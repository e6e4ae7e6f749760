# Expiry, tokens and the audit log

An independent tester (a model) tried the fixes since 677cc5f on real processes. It found [one bug](../bugs/janitor-goes-by-old-retention.md).

## Tried, with nothing wrong

- Six tenants, half from templates, with a retention of 8 s: small and large commits, vacuums, restores, forks and exports by txid and by time, moves, sleeps and undeletes, all compared with a model.
  One run had kills, pauses, restarts and one wrong clock. Two upgraded from 0.2.0 after killing every node. One of those had backups with `check --pages` throughout, then a prune and `restore-cluster`.
- A read transaction, and slow exports of the present and the past, that lasted 35 s with a retention of 3 s while the tenant was rewritten.
- Purges and a delete of tenants whose files were missing or overwritten, on a mock of S3. Their files went. 40 deletes of cold tenants raced with writes, and undelete had every acknowledged row.
- Twelve kinds of administrative call against 22 rotations of the admin token. No call that got 401 had applied, and none left a name blocked.
- About 5,900 requests with a named token, while workers were killed, at times with the stores paused. Each that applied is in the audit log once.
- A second group added under load, with stores killed and restarted: no false alarm of an old copy, and no refusal.

## Leads

- 23 of 67 slow exports of the past were cut in the mixed runs. Moves, sleeps, deletes and kills went on beside them, and no cut was traced. None was cut without those.
- By the code, SQL with a named token waits up to 400 ms for the audit file on a slow disk. A slow fsync from the fault file didn't delay it, so that path may lack a test.
- By the code, if a hung disk holds up the audit file's rewrite, and the worker then crashes, events that were stored come again under another name. The guarantees except a disk that fails.
- Untried: a real swap of storage, tied votes on the time, files of failed uploads, the time to a checkpoint across moves, the dashboard, and an upgrade a worker at a time.
