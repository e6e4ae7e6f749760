# The status says that all is well beside a damaged head that a backup or a listing has met

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model). A backup failed for a damaged head, a key's record or a deleted tenant's record, and `paddock tenant list` called the tenant `unreadable`, while the status said "All is well".

**Cause.** Only the janitor reported damage, and only for a head that was due. Most heads of idle tenants, and all of keys and templates, never are.

**Fix.** Each worker watches its storage in one place, `damage.Watch`, and notes any damaged head that a read, a claim or a listing returns, whoever asked. It looks at each again every 10 s, and forgets it once it is sound or gone. The janitor's own notes are gone.

**Cost.** Each head that is read is decoded once more. A worker remembers 20 heads, and none across a restart, so the next reader has to meet them again.
While a head stays damaged, `paddock status --wait` fails unless it is given `--redundant`.

**Tests.** `TestADamagedHeadIsKnownFromWhenItIsMetUntilItIsMended` and `TestAFlippedBitInABucketDeletesNoTenant`.
