# A gateway's echo of the stamp leaves a JavaScript client with a wrong clock refused for good

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model), in [a trial of echoed stamps](../trials/sql.md#temporary-files-echoed-stamps-and-mixed-up-clusters).

**How it shows** The client's clock is two days ahead, and a gateway adds the request's `Paddock-Stamp` to the answer's. Every request of that `retryingFetch` then gets 400, even once the clock is right. Nothing is applied. Without the echo, the clock is corrected and they succeed.

**Cause** `fetch` joins the two values with a comma. `correctClock` in clients/js/src/index.ts read that as `NaN`, and made every later stamp from it. The refusal of such a stamp corrects nothing.

**Fix** One function, `clusterTime`, reads the header for both kinds of refusal. It takes the first number that isn't the request's own. The finder's case on real processes then made all three inserts.

**Test** "corrects its clock by a refusal to which a gateway added the request's stamp", in `clients/js`.
