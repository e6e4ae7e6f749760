# The first attempt of a resent admin call landed late, and undid a newer call

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A link stood still with a call in it. The client resent the call elsewhere, and a newer call succeeded too. The link then delivered the first
attempt: limits and the retention went back, and a worker was drained again.

**Cause.** The client resent calls that do no harm when applied twice. That holds only if nothing comes between, and they carry no key or version.

**Fix.** No call that changes state is sent again once it may have arrived: it returns `ErrOutcomeUnknown`. Only the two that merely sign a token still are. So
a worker that fails during a drain, a move or a change of limits now gives the caller an error.

**Test.** `TestACallThatChangesStateIsNotSentAgainWhenInDoubt` in `client`.
