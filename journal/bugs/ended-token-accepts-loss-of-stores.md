# An ended token could accept the loss of stores at a worker that missed its end

Status: fixed
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** A worker is off while the admin token is replaced. Two stores then start empty, and the other workers are down. At that worker the old token gives up the stores' directories. It gets 504, but the loss has been accepted.

**Cause.** That call brings storage back, so it can't wait for storage to say which tokens have ended.

**Fix.** A first one asked only the other workers for a later record, and so failed when they were down. The worker now also asks the coordinators and the first group of stores, which [keep the endings of tokens](../endings.md) and need no quorum to answer.
One node that heard of the ending is enough. If none is left, nothing tells the token from a valid one, and to refuse it would refuse the operator too.

**Cost.** The call waits up to 7 s if nodes hang.

**Tests.** `TestAWorkerThatMissedARevocationHearsOfItFromOneNodeOfAnyRole` and `TestAWorkerThatMissedARevocationAsksOthersBeforeItGivesUpStores`.
