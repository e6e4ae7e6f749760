# With storage down, a large write holds up its tenant's small commits

Status: open
Area: storage
Severity: outage

An independent tester (a model) found it. Two of three stores were killed, and two clients retried an `INSERT` of 1.5 MB. That tenant's small writes then took 4.8 s at the median and up to 8.8 s, and a fifth of its interactive transactions got 429. Reads and other tenants were unharmed.
A write that needs an uncached page seems to do the same.

**Cause** `Writer.upload` waits for storage inside the write turn, for all of its request's 9 s.

**Not yet tried** The request could give up its turn when others wait and storage doesn't answer a read. But a worker can't tell that from storage that is slow, where each try would then be cut short, and none would finish.
The stores' client does know when most of a group is down, so it could fail such a call at once. S3 gives no such sign.

**Test** The expected failure [`large_write_blocks_small_commits_without_storage.py`](../../openbugs/cases/large_write_blocks_small_commits_without_storage.py) shows it.
