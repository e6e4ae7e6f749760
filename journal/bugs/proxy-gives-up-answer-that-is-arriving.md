# The proxy gives 504 for an answer that is still arriving when it is due

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it, with no fault. An answer of 7 MB needed 15 s on a link of 4 Mbit/s. Direct clients got it, and the proxy always said that the worker hadn't answered in time.

**Cause** The watch over a request learned that its answer had begun only if that was streamed. And health checks were late behind the answer, so it didn't take the wait for running SQL. Our first test lacked that, and passed without the fix.

**The fix** It learns so from any response's header, and from any part on a shared connection. An answer that then gets stuck [is broken off by its worker](proxy-waits-for-ever-for-stuck-answer.md), and a worker that falls silent is left as before.

Our first fix dropped the deadline once an answer had begun. A second tester (a model) then froze every worker half-way, and the 504 took 16 s. Now the deadline holds again if neither the answer nor its worker has been heard for 2 s.

**Tests** `TestAnAnswerThatHasBegunMayTakeAnyTime` and `TestHalfAnAnswerOfASilentWorkerIsGivenUpWhenItIsDue`.
