# With storage down, a concurrent transaction's INSERT holds up small commits

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it, as a second path of [the large write that did the same](large-write-blocks-small-commits-without-storage.md). It is older than that fix.
With concurrent transactions on and storage down, two clients retried an `INSERT` that numbers a row and then needs an uncached page. Others' one-row `INSERT`s took 4.6 s at the median, and 3 of 40 got `SQLITE_BUSY`.
The retried requests got 503 only after up to 12.9 s.

**Cause** The statement waited for storage while it held `rowIDs.numbering`, and `stallContext.look` asked only whether it had the write turn.
From reading, the late refusal came from `attempt.Running`, which reported a wait for rowids as time that the SQL ran, so that the router gave it back. It did the same with long waits for storage, and waits for a core or for memory.

**Fix** A developer (a model) made `look` also count a request that holds the numbering while another waits for it. `Running` now leaves out the waits for rowids and the long ones for storage. At first it left out those for a core too, which [broke reports](report-loses-its-turns-at-failover.md).

**Cost** Small inserts still wait for about 2 s once in each outage. A concurrent transaction whose `INSERT` is undone this way is lost, where it would have outlasted an outage of up to 9 s. That happens only if other inserts wait behind it.

**Tests** `TestAConcurrentInsertWaitsForStorageWithoutTheRowIDs` and `TestAWaitIsNotReportedAsTimeThatTheSQLRan`. The refusal after 12.9 s wasn't measured again on real processes.
