# A worker's crash lost audit events

Status: fixed
Area: access
Severity: minor

**Found by** developers (models), who knew of it from the log's design.

**How it showed.** With the stores down, a named token's UPDATE got 200. Its worker was killed and started again, and the log never had the event. With storage up, about a second's events went.

**Cause.** Events waited in memory, and were made only when their call had ended.

**Fix.** All that storage doesn't have yet is in a file on the worker's disk. A call, or SQL with the admin token or a named one, is written and synced there *before it runs*, as one whose outcome is
unknown. Its outcome replaces that: for a call other than SQL before it is answered, and for SQL and refusals about 10 ms later. The next start stores what it finds. A batch is on the disk,
with its name and bytes, before it goes to storage, so a crash doubles none.

| Option | Against |
|---|---|
| Store the event in storage before the call runs | No SQL with these tokens while storage is down, and a file for each sign-up |
| Sync only the outcome | A crash between the effect and the answer leaves no trace |
| Refuse a call whose event the disk doesn't take | A full disk would stop revocations and deletions, and a slow one would fail requests that it only forwards |

**Cost.** SQL with the admin token or a named one waits for one fsync, which concurrent requests share, and another call for two. Tenants' tokens wait for none.

**Limits.** A worker whose directory is lost takes along what it hadn't stored. A call waits 400 ms for the disk and then goes on, so a crash *with* a failing disk can still lose or double
its event. Events past the stated number between two stores are still only counted.

**Tests.** `TestACrashLosesNoAuditEvent` in `e2e`. `TestEachCallIsRecordedOnceThroughCrashesAndOutages` and `TestADiskThatFailsStopsNoCallAndNoStore` in `worker/front/audit`.
