# The more a worker can't upload, the longer it keeps its tenants

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it. One worker's packets of over 1,400 bytes to the stores were dropped. Four of its tenants each retried a write of 6 MB, and got 503 for about a minute. That explained an earlier lead.

**Cause** A trial upload would share the link with the worker's own, so none was made until those had had 3 s for each MiB, whether or not a byte moved.

**The fix** Before then, the worker tries an upload of 4 KiB, which gets through beside any that moves at all. If that fails for 3 s, the usual inquiry compares it with other workers.
A cap on the time would have been simpler, but would maroon a worker whose large upload is merely slow.

**Cost** Up to two such trials a second, while an upload has lasted for over half a second.

**Test** `TestALargeUploadGetsNoTimeOnALinkThatPassesNone`. The tests' slow link used to pass no trial at all, like a dead one. It now passes the smallest.
