# A replaced host that started while it was cut off from the whole cluster later ended its replacement

Status: fixed
Area: cluster
Severity: outage

A developer (a model) noted this remainder of [another bug](unheard-replacement-is-ousted.md). No commit was lost.

**Cause** A node asked only at its start whether it had been replaced. If no coordinator or store answers, it must start, as the first node after a power cut does. It then counted as the newer process.

**Fix** Such a node still starts, and asks once more just before its first greeting, when TLS has shown that some node is there. It asks that node too, and exits by the same rule as at a start. Meanwhile it answers others' questions, so two such nodes don't wait for each other.
A worker on S3 may reach the bucket and no node. So its enrolment now has its address and the time of its start, and an unheard worker judges those before it enrols. 0.4.0 ignores both fields.

We had thought of greeting nobody until a coordinator or store has answered. But workers on S3 must find each other with the coordinators down.

**Cost** The first connection of a node that started unheard takes two more handshakes in a row, or a second if nodes are silent. So may its enrolment.

**Limits** It needs level 3, and a node that is configured with coordinators or stores. An old host that finds nothing listening at its replacement's address still takes the name, since that is how an operator goes back to it.

**Test** `TestAReplacedNodeThatStartedUnheardGreetsNobody`, `TestAReplacedWorkerThatReachesOnlyABucketDoesNotEnrol` and `TestNodesThatAllStartedUnheardMeet`.
