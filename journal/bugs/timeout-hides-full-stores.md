# On full stores, a deletion, a fork or a tag times out without naming the disks

Status: fixed
Area: storage
Severity: minor

**Found** by an independent tester (a model). Such calls failed after 9 s with "context deadline exceeded", or with only the name of the tenant's writer.

**Cause.** A store that has no room for a head is asked again until the time is up, and whoever does that is often another worker than the one which answers.

**Fix.** When an administrative call has failed for lack of time, the worker that answers asks the stores, and names the full ones. That adds up to 0.3 s to such a failure. The call still waits its whole time, since a store may get room meanwhile.

**Test.** `TestACallThatTimesOutOnFullStoresSaysSo`.
