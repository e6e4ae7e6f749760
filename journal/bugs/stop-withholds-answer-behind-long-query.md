# A stopping server keeps a write's answer behind a long query on the same WebSocket

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it. Committed `INSERT`s got their answers 27 s late, and later calls hung as long.

**Cause.** Withheld answers left only with the close, and only the close said that later calls were not run. But the close waits for every call that is under way.

**Fix.** If the close hasn't come half a second after the drain's end, the answers are sent. Each request that was dropped, or that arrives later, then gets `UNAVAILABLE`, which says that it was not run. The long call still gets its answer.

**Cost.** Until that call ends, the socket's other calls fail at once, where they used to wait and then fail.

**Test.** `TestALongCallHoldsUpNoOtherWhileTheServerStops`.
