# A worker whose peer port is blocked can keep its tenants, and commit nothing

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it. A firewall dropped packets to one worker's peer port, while the connections that it had dialled worked. In about one try of four, its tenants got 503 or 504 for as long as that lasted, and nobody took over.

**Cause** The writer and a standby had dialled each other at once, so each sent on its own connection. The standby's died, and it only dialled again, in vain. The writer's still echoed, so it saw nothing wrong, and the heartbeats passed.

**The fix** After a failed dial, a link sends on any open connection that the peer has made. It still dials first, since a refusal is the quickest sign that the peer has died.

**Test** `TestALinkThatCannotDialAgainUsesThePeersConnection`.
