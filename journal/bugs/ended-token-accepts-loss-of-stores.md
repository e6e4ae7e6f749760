# An ended token can accept the loss of stores at a worker that missed its end

Status: open
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A worker is off while the admin token is replaced. Two stores then start empty, and the other workers are down. At that worker the old token gives up the stores' directories. It gets 504, but the loss has been accepted.

**Cause.** That call brings storage back, so it can't wait for storage to say which tokens have ended.

**What was tried.** The worker now first asks the other workers for a later record, and refuses a token that it has ended (`TestAWorkerThatMissedARevocationAsksOthersBeforeItGivesUpStores`). That costs up to 5 s if one hangs. What remains is a worker that reaches none that knows, or only those of 0.4.0. To require an answer would refuse the operator who has lost the other workers with those stores. The surviving store often has the revocation and could be asked too, which we didn't build. It may lack it, so that would only narrow the bug again.
