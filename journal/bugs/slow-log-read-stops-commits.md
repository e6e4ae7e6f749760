# A change of standbys stops a tenant's commits until a slow disk has read its whole log

Status: open

**Found by** an independent tester (a model). The [fix for unread logs](takeover-trusts-unread-log.md) caused it.

**How it shows.**

1. Start four workers of a build with `-tags faults`, with `--balance=false`. Put two tenants on one of them.
2. Commit 1,000 small updates to one, each followed by 9 kB to the other.
3. Give the writer a `read_delay` of 20 ms. Commits still take 3 ms.
4. Drain a standby of the first tenant, or kill it.

That tenant commits nothing for 21 s, and its writes get 504. With 1,500 commits it is 31 s. Release 0.2.0 pauses for 0.1 s, as this build does with a quick disk.
The guarantees say that under one fault every tenant is served within 10 s, and that a dead standby holds up no commit.

**Cause.** An adopted record counts only once it has been read back (T4), also when a writer replaces its own standbys, and no answer leaves before that head is settled.
The reads run one after another, one for each record that lies over 8 KiB from the last. So the time goes by the number of records, and the bound of 2 MB says little.
The takeover's deadline moves with its progress, and slow reads don't make a worker hand its tenants over, so nothing ends the wait.

**Ideas, not tried.** Let a renewal serve at once, and hold back only the freeing of the replaced copy. Count what the scrub has lately read. Read in parallel.

The expected failure [`slow_log_read_stops_commits.py`](../../openbugs/cases/slow_log_read_stops_commits.py) shows it.
