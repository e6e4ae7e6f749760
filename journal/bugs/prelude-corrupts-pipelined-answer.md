# A caller's proof of presence overwrote a byte of an earlier pipelined answer

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model). It came with [another fix](healed-link-delivers-abandoned-purge.md), and no release has it.

**How it showed.** A client pipelined a `SELECT` of 5 KB, a slow request and an administrative call. One digit of the first answer read `H`.

**Cause.** fasthttp holds an answer's tail back while another request is buffered, and the proof's byte went straight to the socket.

**Fix.** Every answer is flushed before the next request is handled. So pipelined answers no longer share a write.

**Test.** `TestAProofLeavesEarlierPipelinedAnswersWhole`.
