# The audit log drops admin and named SQL past 2,000 requests between uploads

Status: open
Area: access
Severity: wrong

**Found** by a reviewer (a model), as a contradiction. The manual promises all SQL of the admin token and of named ones, and every 401 and 403. Only the internals give the bounds.

**How it shows** While the stores were paused, the admin token ran 6,000 different statements. The log later listed 2,620. The rest became a count, with no tenant or SQL.

**Cause** `Log.End` in `front/audit` bounds the events that wait for an upload, since they are all in memory. No fix was tried. Refusals need a bound, since anyone can cause them. SQL could wait on the disk alone, or be refused when the log is full.

**Test** The expected failure [`audit_log_only_counts_past_its_bound.py`](../../openbugs/cases/audit_log_only_counts_past_its_bound.py) shows it.
