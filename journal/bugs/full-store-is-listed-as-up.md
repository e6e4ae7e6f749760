# `node list` shows a full store as up, and the status counts workers in place of domains

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) saw both.

**The list.** A store announced itself as up once, when it had first caught up. It stayed so in `node list` while its disk was full, or while it copied from a peer. A script that waited for `up`
before it emptied the next store so lost two directories of a group. The list now asks the stores, as the status does, and shows such a one as `catching-up`. `TestAFullStoreIsNotListedAsUp` shows it.

**The status.** With one worker's certificate expired and all others in one failure domain, it said `redundant`, though that domain's failure would leave clients no worker. It now counts the domains
that have a valid certificate. `TestWhichProblemsPutDataAtRisk` has the case.
