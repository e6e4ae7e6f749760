# Large requests fail when only new connections to the writer do

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it. A firewall began to drop one worker's new connections to a writer, and spared the open ones. Each write of 300 KB through that worker got 503 after 9 s, while the status said that all was well.

**Cause** A large call has a lane of its own, which is dialled when it is needed. Only the main lane says whether a peer can be reached, so the router never went round the writer.

**The fix** A call whose lane can't be dialled goes on the main lane. Not so while the links are congested, since that is then the likely cause, and large bodies would hold up commits.
We didn't let such a failure mark the peer as unreachable: the main lane's next echo would take that back, and small requests would be relayed for nothing.

**Cost** During that fault, commits between those two nodes share a connection with large bodies.

**Test** `TestALargeCallNeedsNoNewConnection`.
