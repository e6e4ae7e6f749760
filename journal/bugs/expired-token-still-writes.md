# An expired token still wrote and read, if its body arrived slowly

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** The holder of a token of 2 s sent white space for 40 s, and then an `INSERT`, which committed.

**Cause.** Only the first check looked at the expiry. `Authority.Recheck`, which every later step uses, knew only of revocations.

**Fix.** The expiry is part of `call.Source`, so `Recheck` judges it: while a body arrives, before the request is routed, at the writer, before its record and before each part of its answer.
A forwarded request carries the expiry from level 3. Before that, a writer on another worker can still run a request whose token expired during its wait of up to 10 s.

**Cost.** A request that is under way when its token expires now fails. A token with an expiry costs a few more readings of the clock.

**Test.** `TestATokenIsJudgedWhenItsRequestRuns`.
