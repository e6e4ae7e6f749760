# Ended tokens worked again on an old copy of storage

Status: fixed
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** A named token is revoked. The operator goes on with an earlier copy of storage, as the manual says. The token writes again until it is revoked anew.

**Cause.** Revocations are only in storage. Deleting a worker's mark drops its cached record too.

**Fix.** Nodes now [keep the endings of tokens](../endings.md) on their own disks, and workers apply them to whatever record storage has. That page has the options and the cost.
A tenant's own tokens end again with `accept-loss --all`, which is the manual's next step.

**Tests.** `TestAnOldCopyOfStorageRevivesNoToken` and `TestEndingsLeaveAnEarlierRingOnlyWhatIsStillInForce`.
