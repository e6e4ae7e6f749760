# The audit log drops admin and named SQL past 2,000 requests between uploads

Status: fixed
Area: access
Severity: wrong

**Found** by a reviewer (a model), as a contradiction. The manual promised all SQL of the admin token and of named ones, and every 401 and 403. Only the internals gave the bounds.

**How it showed** While the stores were paused, the admin token ran 6,000 different statements. The log later listed 2,620. The rest became a count, with no tenant or SQL.

**Cause** `Log.End` in `front/audit` bounded the events that wait for an upload, since they are all in memory. It did so after the SQL had run, when all that it could do was drop the event.

**The fix** The 2,001st event seals the others into a compressed file, which waits in memory and on the disk. Once 8 MiB of those wait, `Log.Admit` refuses such SQL before it runs. Whatever has been admitted is listed.
With one short `UPDATE` on random tenants, 8 MiB held 200,000 events. The files' format is unchanged.

**Cost** A worker that has been without storage for that many different statements refuses the admin token's and named tokens' SQL with 503. Tenants' own tokens go on working.

**What we didn't do** Refusing at 2,000 would have been one line, but a bulk job reaches that within a second with no fault. Refusals keep their bound, since anyone can cause them, and the guide now states it.
Administrative calls are never refused, since one of them may be what brings storage back.

**Test** `TestAllSQLThatRunsWithoutStorageIsListedAndTheRestIsRefused`.
