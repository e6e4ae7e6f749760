# With storage down, a concurrent transaction's INSERT holds up small commits

Status: open
Area: storage
Severity: outage

An independent tester (a model) found it, as a second path of [the large write that did the same](large-write-blocks-small-commits-without-storage.md). It is older than that fix.
With concurrent transactions on and storage down, two clients retried an `INSERT` that numbers a row and then needs an uncached page. Others' one-row `INSERT`s took 4.6 s at the median, and 3 of 40 got `SQLITE_BUSY`.
The retried requests got 503 only after up to 12.9 s.

**Cause** The statement waits for storage while it holds `rowIDs.numbering`, and `stallContext.look` asks only whether it has the write turn.
From reading, the late refusal comes from `attempt.Running`, which reports a wait for rowids as time that the SQL ran, so that the router gives it back.

**Not yet tried** `look` could also count a request that holds the numbering while another waits for it, and `Running` could leave out `Request.Delay`. It was found too late to build either.

**Test** The expected failure [`concurrent_insert_blocks_commits_without_storage.py`](../../openbugs/cases/concurrent_insert_blocks_commits_without_storage.py) shows the small writes' wait.
