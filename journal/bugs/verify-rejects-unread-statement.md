# `paddock verify` fails if a large statement is refused unread

Status: fixed
Area: tests
Severity: minor

**Found** by an independent checker (a model), [with seed 114299712](../promises.md#the-verifier). The run named "half a transaction never commits", though none had.

**Cause.** A worker refused a statement of 78 KB without reading it. The proxy had given it a key, so the right answer was `OUTCOME_UNKNOWN` inside a 200. The checker permitted only `STREAM_EXPIRED` there.

**Fix.** It permits that answer only for the one step that can be so large, and only through the proxy. The transaction then counts as lost, so no later statement or `COMMIT` of it may succeed.

**Test.** Three rows of the checker's table of histories: the answer through the proxy, the same with no key, and a `COMMIT` that succeeds after it. A seed doesn't fix a run's timing, so the rows show more than another run would.
