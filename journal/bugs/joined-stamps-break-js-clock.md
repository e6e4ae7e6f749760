# A gateway's echo of the stamp leaves a JavaScript client with a wrong clock refused for good

Status: open

**Found** by an independent tester (a model), in [a trial of echoed stamps](../leads/temporary-files-and-mixed-clusters.md).

**How it shows** The client's clock is two days ahead, and a gateway adds the request's `Paddock-Stamp` to the answer's. Every request of that `retryingFetch` then gets 400, even once the clock is right. Nothing is applied. Without the echo, the clock is corrected and they succeed.

**Cause** `fetch` joins the two values with a comma. `correctClock` in clients/js/src/index.ts reads that as `NaN`, and makes every later stamp from it. The refusal of such a stamp corrects nothing.

**Not fixed** No fix was tried. It would have to take the value that isn't the request's own.

**Case** `openbugs/cases/joined_stamps_break_js_clock.py`.
