# retryingFetch never resent a large request that a gateway had swallowed

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), while trying to break [the timeout's fix](js-send-timeout.md). No release had it.

**Cause** The time allowed for an upload, a second for each kB, used up the time for retries.

**Fix** It is added to that time too, and is an eighth as long. A swallowed request is still resent later than it was before that fix, since an upload's progress can't be seen.

**Test** "resends a large request that was swallowed", in `clients/js/test/fetch.test.ts`.
