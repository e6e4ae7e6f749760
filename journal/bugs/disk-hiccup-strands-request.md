# With storage down, a moment of slow disk gets a cached read refused

Status: open
Area: storage
Severity: minor

- Symptom: A request gets 503 after 9 s, though its writer has the pages
- Trigger: Storage is down, and the writer's disk is very slow for a moment
- Remedy: Send it again

An independent tester (a model) found it while reviewing [the fix for very slow disks](slow-disk-resend-passes-bound.md), which caused it. The stores were paused, and the writer's disk took 250 ms for each read, for 0.6 s. A resend whose receipt was cached got 503 after 9 s, where 0.4.0 answers in 0.8 s.

**Cause** Two slow chunks send a read to storage, whatever state that is in, and the read never returns to the cache.

**Not tried** The read could go back to the cache when storage fails it, or stay there while storage counts as down. We keep the fix meanwhile: the old bug took one fault and held up writes for over 18 s, and this one takes two faults and fails one request in time.

**Test** The expected failure [`disk_hiccup_strands_request.py`](../../openbugs/cases/disk_hiccup_strands_request.py).
