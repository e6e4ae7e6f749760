# With another fetch, retryingFetch applied each write and reported 504

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), with cross-fetch, while trying to break [the timeout's fix](js-send-timeout.md). No release had it.

**Cause** Answers were read through a web stream, which those of node-fetch lack.

**Fix** Such an answer is read whole, as before.

**Test** "takes the answers of a fetch that has no streams", in `clients/js/test/fetch.test.ts`.
