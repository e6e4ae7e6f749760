# A forwarded answer that was still arriving over a slow link got 504 at 9 s

Status: fixed
Area: overload
Severity: refusal

**Found by** a reviewer of the causes (a model).

**How it showed.** Over links of 3 Mbit/s, seven of eight SELECTs of 2 MB through another worker got `OUTCOME_UNKNOWN`, while the writer was well.

**Cause.** The forwarding worker gives an attempt up if a probe of the writer is late at the deadline. The probes were queued behind the answers.

**Fix.** The watch learns when its own answer has begun, and the deadline then no longer ends it. A new writer still does, as does the transport's own silence,
which allows for transfers. Excusing every late probe during any transfer was rejected: a request that the writer never got would then outlast its 10 s. So an
answer whose first 128 KiB haven't come by the deadline can still get 504.

**Test.** `TestAnAnswerThatIsArrivingOutlastsItsDeadline` in `worker/front/router`.
