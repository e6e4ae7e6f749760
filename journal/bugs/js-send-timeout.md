# `retryingFetch` gave up a send that was still moving after 45 s, and repeated it

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** At 20 kB/s, a request or an answer of 1.1 MB was aborted twice, and ended with `OUTCOME_UNKNOWN`.

**Cause.** One timeout covered the upload, the wait and the download.

**Fix.** Each part of an answer starts the timeout again. An upload's progress can't be seen: browsers take no streamed body over HTTP/1.1, and a socket's
buffer hides megabytes. So a body gets a second more for each 8 kB, up to 4 minutes. A large request that a gateway swallows
is resent that much later.

**Test.** "lets a large request, and an answer that keeps coming, take longer than the timeout" in `clients/js/test/fetch.test.ts`.
