# A client whose clock was decades ahead gets 400 for good once that is set right

Status: fixed
Area: clients
Severity: refusal

Found by an independent tester (a model), as a lead. Nothing was lost.

**Steps** Write through `retryingFetch` with a clock that is 73 years ahead, set the clock right, and write again. Every request then gets `BAD_REQUEST`.

**Cause** The correction that the client had learned took its stamps below zero. A worker refuses those as no time at all, and only `KEY_EXPIRED` corrects a clock. The Go client and the proxy had the same sum.

**Fix** No stamp is below 1. That is only a slow clock, which is accepted, or refused and corrected, like any other.

**Cost** None.

**Tests** "goes on when a clock that was decades ahead is set right" in `clients/js`, and `TestACorrectedStampIsAlwaysATime` in `client`.
