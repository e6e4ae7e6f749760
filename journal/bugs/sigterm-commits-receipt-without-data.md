# A worker that stopped on SIGTERM could commit a receipt without its rows

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A worker wrote 5,000 tenants while storage was down, so its handover after SIGTERM ended unfinished at 25 s. Keyed INSERTs
arrived through other workers. Afterwards every one had a 200, but one to three had no row. SIGKILL lost nothing.

**Cause.** The worker closed its tenants' data before its replicator. `DB.Close` empties the draft of a request that is still running, and `Seal`
never looked at the database's error, so it sealed a change of no pages. The log was still open and took that change with the receipt, which then
answered the resend.

**Fix.** Each of three layers now prevents it alone.

- A tenure stops before its data closes: in `tenant.close`, whoever calls it, and in the worker's own order of stopping.
- `Seal` looks at the database's error after it has read the draft. The error never clears, so a change that passes was whole throughout.
  A look only before would leave the same race. `Apply` installs nothing in a database that has failed since, but still outdates its snapshots.
- No record of any kind is appended for data that is closed or failed.

Making `Commit` do nothing on a closed database would have been wrong: a migration that finds no draft takes itself for done. So `Commit`
marks a draft, and `Seal` reports the error.

**Cost.** Three more takings of the tenant's own lock in each commit.

**Tests.** The first script was a race. These fail every time without the fix: `TestADatabaseThatIsClosedSealsNothing` in `worker/pages`, and
`TestNoRecordIsAppendedOnceTheDataIsClosed` and `TestATenureStopsBeforeItsDataCloses` in `worker/tenant`.
